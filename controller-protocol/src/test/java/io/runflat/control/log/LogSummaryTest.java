package io.runflat.control.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.log.MetadataLog.Position;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogSummaryTest {
    /** {@code entryCount} entries of one leader, each written after the previous one had committed. */
    private record Term(long term, int branchId, int entryCount) {}

    private static final Term FIRST_TERM = new Term(1, 11, 5);

    @Test
    void prefixAndUncommittedSuffixAreNoConflict() {
        LogSummary longer = summarizeLog(7, FIRST_TERM, new Term(2, 22, 5));

        assertConflict(longer, summarizeLog(7, new Term(1, 11, 2)), false);
        assertConflict(longer, summarizeLog(7, new Term(1, 11, 6)), false);
        assertConflict(longer, summarizeLog(0), false);
    }

    @Test
    void otherFormationConflictsWhicheverHasTheHigherTerm() {
        LogSummary original = summarizeLog(7, new Term(3, 11, 13));

        assertConflict(original, summarizeLog(8, new Term(5, 22, 1)), true);
        assertConflict(original, summarizeLog(8, new Term(1, 22, 2)), true);
        assertConflict(original, summarizeLog(8, new Term(3, 22, 1)), true);
    }

    @Test
    void uncommittedFormationOfAnEarlierTermIsNoConflict() {
        assertConflict(summarizeLog(8, new Term(1, 11, 1)), summarizeLog(7, new Term(2, 22, 9)), false);
    }

    @Test
    void laterTermThatLacksACommittedEntryConflicts() {
        LogSummary newer = summarizeLog(7, new Term(1, 11, 9));

        assertConflict(newer, summarizeLog(7, FIRST_TERM, new Term(102, 22, 1)), true);
        assertConflict(newer, summarizeLog(7, FIRST_TERM, new Term(102, 22, 50)), true);
    }

    @Test
    void repeatedTermConflicts() {
        assertConflict(
                summarizeLog(7, FIRST_TERM, new Term(2, 22, 1)), summarizeLog(7, FIRST_TERM, new Term(2, 33, 1)), true);
    }

    @Test
    void storedStampsIncreaseWithTheVersionAndIncludeThoseOfEarlierReleases() {
        List<VersionStamp> stamps = List.of(
                new VersionStamp(0, VersionStamp.NO_BRANCH_ID),
                new VersionStamp(19, VersionStamp.NO_BRANCH_ID),
                new VersionStamp(20, VersionStamp.MAX_BRANCH_ID),
                new VersionStamp(21, 1),
                new VersionStamp((1L << 40) - 1, VersionStamp.MAX_BRANCH_ID));
        List<Long> values = stamps.stream().map(VersionStamp::toStoredValue).toList();

        assertThat(values).isSorted().startsWith(0L, 19L);
        assertThat(values.stream().map(VersionStamp::fromStoredValue)).containsExactlyElementsOf(stamps);
    }

    private static void assertConflict(LogSummary first, LogSummary second, boolean expected) {
        assertThat(List.of(first.conflictsWith(second), second.conflictsWith(first)))
                .containsOnly(expected);
    }

    private static LogSummary summarizeLog(long formationId, Term... terms) {
        CommittedMetadata metadata = new CommittedMetadata();
        List<MetadataRecord> records = List.of(new MetadataRecord.Formation(formationId, "test"));
        for (Term term : terms) {
            for (int count = 0; count < term.entryCount(); count++) {
                long version = metadata.getVersion();
                CommittedMetadata.Origin origin =
                        new CommittedMetadata.Origin(term.branchId(), version, 0, null, null, null);
                metadata.applyEntry(
                        new Position(term.term(), version),
                        CommittedMetadata.encodeEntry(
                                ClusterVersion.LATEST, term.term(), version + 1, records, origin));
            }
        }
        Position position = metadata.getPosition();
        return metadata.createSummary(position, metadata.getProvenCommittedVersion(), position.term());
    }
}
