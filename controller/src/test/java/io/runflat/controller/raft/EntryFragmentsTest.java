package io.runflat.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EntryFragmentsTest {
    private final EntryFragments fragments = new EntryFragments();

    @Test
    void entryOfAnEndedLeadershipIsDroppedAndTheNextOneIsWhole() {
        byte[] entry = new byte[RatisSettings.MAX_ENTRY_BYTES + 1];
        new SplittableRandom(1).nextBytes(entry);
        byte[] firstFragment = EntryFragments.splitEntry(entry).iterator().next();
        assertThat(fragments.addRaftEntry(firstFragment)).isNull();
        assertThat(fragments.hasPartialEntry()).isTrue();
        assertThat(fragments.addRaftEntry(new byte[] {7})).containsExactly(7);
        assertThat(fragments.hasPartialEntry()).isFalse();

        fragments.addRaftEntry(firstFragment);
        byte[] joined = null;
        for (byte[] raftEntry : EntryFragments.splitEntry(entry)) {
            assertThat(joined).isNull();
            joined = fragments.addRaftEntry(raftEntry);
        }
        assertThat(Arrays.equals(joined, entry)).isTrue();
    }
}
