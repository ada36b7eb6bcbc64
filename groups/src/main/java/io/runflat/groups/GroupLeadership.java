package io.runflat.groups;

import io.runflat.common.ScheduledTask;
import io.runflat.coordinator.Leadership;
import io.runflat.groups.transaction.OffsetParticipant;
import io.runflat.groups.transaction.TransactionCoordinator;

/** The state of a coordinator's groups and transactions that lasts for one leader epoch. */
record GroupLeadership(
        LiveGroups groups,
        OffsetManager offsets,
        TransactionCoordinator transactions,
        OffsetParticipant participant,
        ScheduledTask expirationTask)
        implements Leadership {
    @Override
    public void close() {
        groups.close();
        transactions.close();
        participant.close();
        expirationTask.cancel();
    }
}
