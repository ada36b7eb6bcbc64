package io.runflat.server.fault;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The contents of the control file.
 *
 * @param writeBytesPerSecond 0 for no limit
 * @param directory the only data directory that the disk faults affect, or null for all
 */
record Faults(
        DiskState diskState,
        long writeBytesPerSecond,
        @Nullable Path directory,
        long controlDelayMs) {
    static final Faults NONE = new Faults(DiskState.HEALTHY, 0, null, 0);

    private static final String DISK = "disk";
    private static final String DISK_RATE = "disk.bytes.per.second";
    private static final String DISK_DIRECTORY = "disk.directory";
    private static final String CONTROL_DELAY = "control.delay.ms";
    private static final List<String> KEYS = List.of(DISK, DISK_RATE, DISK_DIRECTORY, CONTROL_DELAY);

    enum DiskState {
        HEALTHY,
        STALL_WRITES,
        STALL_ALL,
        IO_ERROR,
        FULL;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    /** @throws IllegalArgumentException for an unknown key or an invalid value */
    static Faults parseEntries(Map<String, String> entries) {
        if (!KEYS.containsAll(entries.keySet())) {
            throw new IllegalArgumentException("the keys are " + entries.keySet() + "; expected any of " + KEYS);
        }
        String directory = entries.get(DISK_DIRECTORY);
        return new Faults(
                parseDiskState(entries.getOrDefault(DISK, DiskState.HEALTHY.toString())),
                parseNumber(entries, DISK_RATE),
                directory == null ? null : Path.of(directory).toAbsolutePath().normalize(),
                parseNumber(entries, CONTROL_DELAY));
    }

    Faults selectForDirectory(Path dataDirectory) {
        return directory == null || directory.equals(dataDirectory) ? this : NONE;
    }

    private static DiskState parseDiskState(String text) {
        List<DiskState> states = List.of(DiskState.values());
        return states.stream()
                .filter(state -> state.toString().equals(text))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(DISK + "=" + text + " is not one of " + states));
    }

    private static long parseNumber(Map<String, String> entries, String key) {
        String text = entries.getOrDefault(key, "0");
        if (!text.matches("\\d{1,18}")) {
            throw new IllegalArgumentException(key + "=" + text + " is not a non-negative integer");
        }
        return Long.parseLong(text);
    }
}
