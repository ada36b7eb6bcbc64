package io.runflat.metadata;

import io.runflat.common.TopicId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedSet;
import org.pcollections.TreePSet;

/**
 * What the metadata holds about the object store. Immutable.
 *
 * @param storeId names the object that identifies the cluster's store, or is null until a broker has stored one
 * @param deletedTopicIds the deleted tiered topics whose tombstones may not be in the store yet
 */
public record RemoteStorageState(@Nullable Long storeId, PSortedSet<TopicId> deletedTopicIds) {
    public static final RemoteStorageState EMPTY = new RemoteStorageState(null, TreePSet.empty());

    RemoteStorageState withStoreId(long id) {
        return new RemoteStorageState(id, deletedTopicIds);
    }

    RemoteStorageState withDeletion(MetadataRecord.RemoteTopicDeletion deletion) {
        return new RemoteStorageState(
                storeId,
                deletion.isPending() ? deletedTopicIds.plus(deletion.id()) : deletedTopicIds.minus(deletion.id()));
    }

    List<MetadataRecord> createRecords() {
        List<MetadataRecord> records = new ArrayList<>();
        if (storeId != null) {
            records.add(new MetadataRecord.RemoteStoreIdentity(storeId));
        }
        deletedTopicIds.forEach(id -> records.add(new MetadataRecord.RemoteTopicDeletion(id, true)));
        return records;
    }
}
