package io.runflat.groups;

import io.runflat.common.ScheduledTask;
import io.runflat.groups.log.LogTrimmer;

/** What a coordinator holds only while it leads in {@code leaderEpoch}. */
record Leadership(
        int leaderEpoch, LiveGroups groups, OffsetManager offsets, LogTrimmer trimmer, ScheduledTask expirationTask) {
    void close() {
        groups.close();
        trimmer.close();
        expirationTask.cancel();
    }
}
