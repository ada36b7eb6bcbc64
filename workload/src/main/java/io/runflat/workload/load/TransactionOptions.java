package io.runflat.workload.load;

import picocli.CommandLine.Option;

/** The options of the transactions beside a run's load. */
public final class TransactionOptions {
    @Option(
            names = "--transactional-producers",
            paramLabel = "N",
            description = "Producers per shard that run checked transactions in a further topic (default: 0).")
    int producerCount;

    @Option(
            names = "--transaction-rate",
            paramLabel = "N",
            description = "Transactions per second of each of them (default: 20).")
    int ratePerProducer = 20;

    @Option(names = "--compact-transactions", description = "Compact that topic every few seconds.")
    boolean isCompacted;
}
