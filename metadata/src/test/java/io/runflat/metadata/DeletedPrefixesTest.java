package io.runflat.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.LogPosition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DeletedPrefixesTest {
    /** @param recordEpochs the epoch of the record at each offset */
    private record Log(List<Integer> markerEpochs, List<Integer> recordEpochs) {
        Log createCopy() {
            return new Log(new ArrayList<>(markerEpochs), new ArrayList<>(recordEpochs));
        }

        @Nullable
        LogPosition findEpochEnd(int maxEpoch) {
            long endOffset =
                    recordEpochs.stream().filter(epoch -> epoch <= maxEpoch).count();
            return markerEpochs.reversed().stream()
                    .filter(epoch -> epoch <= maxEpoch)
                    .findFirst()
                    .map(epoch -> new LogPosition(epoch, endOffset))
                    .orElse(null);
        }

        List<LogPosition> listRecords(long endOffset) {
            return IntStream.range(0, (int) endOffset)
                    .mapToObj(offset -> new LogPosition(recordEpochs.get(offset), offset))
                    .toList();
        }
    }

    /** A forced election may choose the log of any earlier time. */
    @Test
    void coversExactlyTheDeletedRecordsOfEveryLog() {
        for (int seed = 0; seed < 300; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            DeletedPrefixes prefixes = DeletedPrefixes.EMPTY;
            Set<LogPosition> deletedRecords = new HashSet<>();
            List<Log> logs = new ArrayList<>(List.of(new Log(List.of(0), List.of())));
            for (int step = 0; step < 40; step++) {
                Log log = logs.getLast().createCopy();
                int epoch = log.markerEpochs.getLast();
                switch (random.nextInt(8)) {
                    case 0 -> {
                        log = logs.get(random.nextInt(logs.size())).createCopy();
                        prefixes = prefixes.withFork(epoch + 1, log.findEpochEnd(epoch));
                        log.markerEpochs.add(epoch + 1);
                    }
                    case 1 -> log.markerEpochs.add(epoch + 1);
                    case 2, 3 -> {
                        int offset = random.nextInt(log.recordEpochs.size() + 1);
                        prefixes = prefixes.withPrefix(new LogPosition(epoch, offset));
                        deletedRecords.addAll(log.listRecords(offset));
                    }
                    default -> log.recordEpochs.add(epoch);
                }
                logs.add(log);
            }
            for (Log log : logs) {
                assertThat(log.listRecords(prefixes.findEndOffset(log::findEpochEnd)))
                        .as("seed %d", seed)
                        .isEqualTo(log.listRecords(log.recordEpochs.size()).stream()
                                .filter(deletedRecords::contains)
                                .toList());
            }
        }
    }

    @Test
    void dropsThePrefixOfAnEarlierBranchOnlyIfTheForkKeptItsRecords() {
        DeletedPrefixes prefixes = DeletedPrefixes.EMPTY.withPrefix(new LogPosition(0, 10));
        LogPosition later = new LogPosition(1, 50);

        assertThat(prefixes.withFork(1, new LogPosition(0, 10))
                        .withPrefix(later)
                        .positions())
                .containsExactly(later);
        assertThat(prefixes.withFork(1, new LogPosition(0, 9)).withPrefix(later).positions())
                .containsExactly(new LogPosition(0, 10), later);
    }
}
