package io.runflat.groups;

import io.runflat.common.ClusterClock;
import io.runflat.groups.assignment.AssignmentWorker;
import io.runflat.groups.model.GroupConfig;
import io.runflat.groups.model.GroupMemory;
import io.runflat.replication.transaction.TransactionRouter;
import java.util.function.BooleanSupplier;

/**
 * What the coordinators of one broker share.
 *
 * @param assignments computes the assignments of large groups, and matches patterns
 */
record GroupEnvironment(
        GroupConfig config,
        GroupMemory memory,
        GroupMemory transactionMemory,
        TransactionRouter transactionRouter,
        BooleanSupplier hasLease,
        ClusterClock clock,
        AssignmentWorker assignments) {}
