package io.runflat.groups;

import io.runflat.common.ScheduledTask;
import io.runflat.coordinator.Leadership;

/** The state of a coordinator's groups that lasts for one leader epoch. */
record GroupLeadership(LiveGroups groups, OffsetManager offsets, ScheduledTask expirationTask) implements Leadership {
    @Override
    public void close() {
        groups.close();
        expirationTask.cancel();
    }
}
