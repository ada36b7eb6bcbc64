package io.runflat.storage;

import io.runflat.storage.history.ProducerEviction;
import io.runflat.storage.history.ProducerPage;
import io.runflat.storage.history.ProducerTable;
import io.runflat.storage.history.TransactionTable;

/** Evicts rows without a directory, so their pages stay unwritten. */
final class ProducerTables {
    private ProducerTables() {}

    static void evictProducers(ProducerTable table, long cutoffMs, long committedOffset) {
        evictProducers(table, cutoffMs, committedOffset, TransactionTable.EMPTY);
    }

    static void evictProducers(
            ProducerTable table, long cutoffMs, long committedOffset, TransactionHistory transactions) {
        ProducerEviction eviction = new ProducerEviction(table, cutoffMs, committedOffset, transactions);
        while (!eviction.isComplete()) {
            ProducerPage page = eviction.findNextPage();
            eviction.evictNextRows(page == null ? new byte[0] : page.content().getUnwrittenBytes());
        }
    }
}
