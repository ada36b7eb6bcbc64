package io.runflat.controller.admin;

import io.runflat.common.TopicId;
import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ReportRemoteStoreRequest;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the identity of the cluster's object store, and ends the deletions of tiered topics. */
public final class RemoteStorageControl {
    private static final Logger LOG = LoggerFactory.getLogger(RemoteStorageControl.class);

    private RemoteStorageControl() {}

    public static ReportRemoteStoreRequest.Response applyReport(
            MetadataWriter writer, ReportRemoteStoreRequest request) {
        MetadataState state = writer.getState();
        Long storeId = state.getRemoteStorage().storeId();
        if (state.getClusterVersion() < ClusterVersion.TIERED_STORAGE
                || (storeId != null && storeId != request.storeId())) {
            return request.createErrorResponse(ControllerError.INVALID_REQUEST);
        }
        if (storeId == null) {
            LOG.info("Topics can now be tiered: the object store has ID {}", Long.toHexString(request.storeId()));
            writer.writeRecord(new MetadataRecord.RemoteStoreIdentity(request.storeId()));
        }
        for (TopicId topicId : request.tombstonedTopicIds()) {
            if (state.getRemoteStorage().deletedTopicIds().contains(topicId)) {
                writer.writeRecord(new MetadataRecord.RemoteTopicDeletion(topicId, /* isPending= */ false));
            }
        }
        return new ReportRemoteStoreRequest.Response(ControllerError.NONE);
    }
}
