package io.runflat.bench.operations;

/** Each producer of a {@link TransactionLoad} commits one transaction after the other. */
record TransactionThroughput(int producerCount, int transactionsPerProducer) implements Operation {
    @Override
    public void runOperation(OperationContext context) {
        int transactionCount = context.scaleCount(transactionsPerProducer);
        TransactionLoad load = new TransactionLoad(context, producerCount, transactionCount);
        context.measurePhase(
                producerCount * transactionCount + " transactions",
                () -> context.runConcurrently(producerCount, index -> {
                    for (int number = 1; number <= transactionCount; number++) {
                        load.runTransaction(index, number);
                    }
                }));
        load.readRecords(_ -> {});
        load.checkOffsets();
    }
}
