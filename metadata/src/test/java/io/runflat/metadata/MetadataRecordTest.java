package io.runflat.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.WireTag;
import org.junit.jupiter.api.Test;

class MetadataRecordTest {
    /**
     * A node skips an unknown component but cannot decode an unknown tag, so a new tag needs a new cluster version.
     * Those of version 4 start at 40.
     */
    @Test
    void usesOnlyTagsThatEveryBuildOfClusterVersion3Decodes() {
        assertThat(MetadataRecord.class.getPermittedSubclasses())
                .extracting(type -> type.getAnnotation(WireTag.class).value())
                .filteredOn(tag -> tag < 40)
                .containsExactlyInAnyOrder(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 20, 21, 22, 23);
    }
}
