package io.runflat.replication;

import io.runflat.metadata.CommitRule;
import io.runflat.replication.TestBroker.AppendResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Prints the latency and the ISR changes of 6,000 appends under one fault. */
class LagTimeoutExperiment {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);

    @ParameterizedTest
    @CsvSource({"slowLink, true", "slowLink, false", "pauses, true", "pauses, false"})
    void measureFault(String fault, boolean isQuorum) {
        leader.renewsLease = true;
        if (!isQuorum) {
            cluster.setCommitRule(CommitRule.ALL_MEMBERS);
        }
        Map<AppendResult, Long> sendTimesMs = new LinkedHashMap<>();
        List<Long> latenciesMs = new ArrayList<>();
        int changeCount = 0;
        for (int step = 0; step < 6_000; step++) {
            injectFault(fault, step);
            sendTimesMs.put(leader.append(step), cluster.scheduler.getNowMs());
            cluster.scheduler.runForMs(10);
            sendTimesMs.forEach((result, sendTimeMs) -> {
                if (result.error == PartitionError.NONE) {
                    latenciesMs.add(cluster.scheduler.getNowMs() - sendTimeMs);
                }
            });
            sendTimesMs.keySet().removeIf(AppendResult::isDone);
            if (!cluster.proposals.isEmpty()) {
                cluster.isr = cluster.proposals.getLast().isr();
                cluster.proposals.clear();
                cluster.sendImage();
                changeCount++;
            }
        }
        Collections.sort(latenciesMs);
        int count = latenciesMs.size();
        System.out.printf(
                "%s isQuorum=%s acknowledged=%d changes=%d p90=%d p99=%d%n",
                fault, isQuorum, count, changeCount, latenciesMs.get(count * 9 / 10), latenciesMs.get(count * 99 / 100));
    }

    private void injectFault(String fault, int step) {
        if (fault.equals("slowLink") && step % 100 == 0 && step <= 2_000) {
            cluster.network.setSlowdown(leader.endpoint, step * 600_000L, 0);
        } else if (fault.equals("pauses") && step % 200 == 0) {
            cluster.getBroker(3).process.pause();
        } else if (fault.equals("pauses") && step % 200 == 70) {
            cluster.getBroker(3).process.resume();
        }
    }
}
