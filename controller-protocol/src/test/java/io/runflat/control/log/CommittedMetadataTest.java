package io.runflat.control.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.WireTag;
import io.runflat.common.codec.MessageCodec;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.metadata.ClusterVersion;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Reads what a later release would write. */
class CommittedMetadataTest {
    private static final Position POSITION = new Position(1, 0);

    sealed interface LaterRecord {
        @WireTag(1)
        record Formation(
                long formationId,
                String clusterId,
                @Nullable String addedComponent) implements LaterRecord {}

        @WireTag(999)
        record AddedType() implements LaterRecord {}
    }

    record LaterEntry(
            int formatVersion,
            long term,
            long version,
            List<LaterRecord> records,
            CommittedMetadata.@Nullable Origin origin,
            @Nullable Long addedComponent) {}

    record LaterSnapshot(int formatVersion, long version, List<LaterRecord> records) {}

    private final CommittedMetadata metadata = new CommittedMetadata();

    /** A controller of release 0.3.0 names only the connection. */
    @Test
    void reportsAnAdminChangeWithoutResourcesAndASnapshotAsChangesOfUnknownResources() {
        List<AdminChange> changes = new ArrayList<>();
        metadata.setAdminChangeListener(changes::add);
        var origin = new CommittedMetadata.Origin(1, 0, 0, 7L, null, null);

        metadata.applyEntry(POSITION, CommittedMetadata.encodeEntry(3, 1, 1, List.of(), origin));
        metadata.loadSnapshot(POSITION, metadata.createSnapshot());

        assertThat(changes)
                .containsExactly(
                        new AdminChange(7, 0, null), new AdminChange(AdminChange.UNKNOWN_CONNECTION_ID, 0, null));
    }

    @Test
    void skipsAddedOptionalComponents() {
        assertThat(metadata.applyEntry(POSITION, encodeEntry(1, new LaterRecord.Formation(7, "cluster", "added"))))
                .isTrue();
        assertThat(metadata.getState().getFormationId()).isEqualTo(7);
        assertThat(metadata.getState().getClusterId()).isEqualTo("cluster");
    }

    @Test
    void rejectsANewerFormatWithoutApplyingAnyOfIt() {
        LaterRecord formation = new LaterRecord.Formation(7, "cluster", null);
        int laterVersion = ClusterVersion.LATEST + 1;
        byte[] snapshot =
                MessageCodec.create(LaterSnapshot.class).encode(new LaterSnapshot(laterVersion, 1, List.of(formation)));
        assertThatThrownBy(() -> metadata.applyEntry(
                        POSITION, encodeEntry(laterVersion, formation, new LaterRecord.AddedType())))
                .hasMessageContainingAll("format version " + laterVersion, "upgrade this node");
        assertThatThrownBy(() -> metadata.loadSnapshot(POSITION, snapshot)).hasMessageContaining("upgrade this node");
        assertThat(metadata.getVersion()).isZero();
        assertThat(metadata.getState().getFormationId()).isZero();
    }

    private static byte[] encodeEntry(int formatVersion, LaterRecord... records) {
        return MessageCodec.create(LaterEntry.class)
                .encode(new LaterEntry(formatVersion, 1, 1, List.of(records), null, 5L));
    }
}
