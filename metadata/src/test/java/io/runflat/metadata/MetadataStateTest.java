package io.runflat.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.metadata.security.ScramCredential;
import io.runflat.metadata.security.ScramMechanism;
import io.runflat.metadata.security.SecurityImage;
import java.util.List;
import org.junit.jupiter.api.Test;

class MetadataStateTest {
    private static final TopicId FIRST_ID = new TopicId(1, 1);
    private static final TopicId SECOND_ID = new TopicId(2, 2);

    private final MetadataState state = new MetadataState();

    @Test
    void sharesUnchangedTopicsAndPartitionsBetweenImages() {
        addTopic(FIRST_ID, "first");
        addTopic(SECOND_ID, "second");
        ClusterImage before = state.createImage(1);
        writePartition(FIRST_ID, 1, 9);
        ClusterImage after = state.createImage(2);

        assertThat(after.topics().get(SECOND_ID)).isSameAs(before.topics().get(SECOND_ID));
        assertThat(after.findPartition(new PartitionId(FIRST_ID, 0)))
                .isSameAs(before.findPartition(new PartitionId(FIRST_ID, 0)));
        assertThat(before.findPartition(new PartitionId(FIRST_ID, 1)).partitionEpoch())
                .isZero();
        assertThat(after.findPartition(new PartitionId(FIRST_ID, 1)).partitionEpoch())
                .isEqualTo(9);
    }

    @Test
    void replacesTopicThatWasRecreatedBetweenTwoImages() {
        addTopic(FIRST_ID, "name");
        state.createImage(1);
        state.applyRecord(new MetadataRecord.TopicRemoval(FIRST_ID));
        addTopic(SECOND_ID, "name");
        ClusterImage image = state.createImage(2);

        assertThat(image.topics()).containsOnlyKeys(SECOND_ID);
        assertThat(image.topicsByName().get("name").id()).isEqualTo(SECOND_ID);
        assertThat(state.getPartitionCount()).isEqualTo(2);
    }

    @Test
    void rebuildsEqualStateFromItsRecords() {
        state.applyRecord(new MetadataRecord.Formation(5, "cluster"));
        state.applyRecord(new MetadataRecord.NextProducerId(3_000));
        state.applyRecord(new MetadataRecord.InitialLeaderEpoch(4));
        addTopic(FIRST_ID, "first");
        MetadataState copy = MetadataState.create(state.createRecords());

        assertThat(copy.createImage(1)).isEqualTo(state.createImage(1));
        assertThat(copy.getNextProducerId()).isEqualTo(3_000);
        assertThat(copy.getInitialLeaderEpoch()).isEqualTo(4);
    }

    @Test
    void recordsRestoreTheLatestDeletedUsersAndTheirNewCredentials() {
        for (int index = 0; index <= SecurityState.MAX_DELETED_USER_COUNT; index++) {
            state.applyRecord(new MetadataRecord.Credential(
                    new ScramCredential.Key("user-" + index, ScramMechanism.SHA_512), null));
        }
        var recreated = new ScramCredential.Key("user-1", ScramMechanism.SHA_256);
        state.applyRecord(new MetadataRecord.Credential(
                recreated, new ScramCredential(4_096, new byte[1], new byte[1], new byte[1])));

        SecurityImage restored =
                MetadataState.create(state.createRecords()).createImage(1).security();

        assertThat(restored.deletedUsers())
                .hasSize(SecurityState.MAX_DELETED_USER_COUNT)
                .contains("user-1")
                .doesNotContain("user-0");
        assertThat(restored.credentials()).containsOnlyKeys(recreated);
    }

    @Test
    void recordsRestoreTheLatestDeletedTopicNamesThatAreUnused() {
        for (int index = 0; index <= MetadataState.MAX_DELETED_TOPIC_NAME_COUNT; index++) {
            state.applyRecord(new MetadataRecord.InitialLeaderEpoch(index, "topic-" + index));
        }
        addTopic(FIRST_ID, "topic-2");

        MetadataState restored = MetadataState.create(state.createRecords());

        assertThat(List.of("topic-0", "topic-1", "topic-2"))
                .filteredOn(restored::hasDeletedTopicName)
                .containsExactly("topic-1");
        assertThat(restored.createRecords()).isEqualTo(state.createRecords());
    }

    private void addTopic(TopicId topicId, String name) {
        state.applyRecord(new MetadataRecord.Topic(topicId, name, TopicConfig.DEFAULT, new TopicCreation(4, true)));
        writePartition(topicId, 0, 0);
        writePartition(topicId, 1, 0);
    }

    private void writePartition(TopicId topicId, int index, int partitionEpoch) {
        PartitionInfo partition = new PartitionInfo(
                List.of(1),
                List.of(new DirectoryId(1)),
                List.of(),
                List.of(1),
                1,
                0,
                partitionEpoch,
                1,
                1,
                -1,
                false,
                -1,
                List.of());
        state.applyRecord(new MetadataRecord.Partition(new PartitionId(topicId, index), partition));
    }
}
