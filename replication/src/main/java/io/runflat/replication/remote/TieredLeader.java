package io.runflat.replication.remote;

import io.runflat.replication.leader.Leader;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.RemoteLog;
import io.runflat.storage.RemoteRanges;

/** What the leader of a tiered partition does besides replication, for one leader epoch. */
public final class TieredLeader {
    private final RemoteRanges remoteRanges;
    private final LogUploader uploader;
    private final RemoteRetention retention;
    private final ObjectCollector collector;
    private final ObjectAudit audit;

    public TieredLeader(ReplicaState replica, Leader leader, RemoteLog remoteLog) {
        this.remoteRanges = replica.getLog().getRanges().getRemote();
        this.uploader = new LogUploader(replica, leader, remoteLog);
        this.retention = new RemoteRetention(replica, remoteLog);
        this.collector = new ObjectCollector(replica, leader, remoteLog);
        this.audit = new ObjectAudit(replica, remoteLog);
        remoteRanges.setCheckListener(this::runChecks);
        uploader.onPartitionEpochChanged();
    }

    public void onPartitionEpochChanged() {
        uploader.onPartitionEpochChanged();
    }

    public void stop() {
        remoteRanges.setCheckListener(() -> {});
        uploader.stop();
        retention.stop();
        collector.stop();
        audit.stop();
    }

    private void runChecks() {
        uploader.checkBacklog();
        retention.checkRetention();
        collector.checkGarbage();
        audit.checkObjects();
    }
}
