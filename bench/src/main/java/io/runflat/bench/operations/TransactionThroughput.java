package io.runflat.bench.operations;

/** Each producer of {@link TransactionClients} commits one transaction after the other. */
record TransactionThroughput(int producerCount, int transactionsPerProducer) implements Operation {
    @Override
    public void runOperation(OperationContext context) {
        int transactionCount = context.scaleCount(transactionsPerProducer);
        TransactionClients clients =
                new TransactionClients(context, producerCount, transactionCount, TransactionClients.TUNED_BACKOFF_MS);
        context.measurePhase(
                producerCount * transactionCount + " transactions",
                () -> context.runConcurrently(producerCount, index -> {
                    for (int number = 1; number <= transactionCount; number++) {
                        clients.runTransaction(index, number);
                    }
                }));
        clients.readRecords(_ -> {});
        clients.checkOffsets();
    }
}
