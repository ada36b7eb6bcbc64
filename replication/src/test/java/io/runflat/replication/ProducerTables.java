package io.runflat.replication;

import io.runflat.storage.history.ProducerEviction;
import io.runflat.storage.history.ProducerPage;
import io.runflat.storage.history.ProducerTable;
import io.runflat.storage.history.TransactionTable;

/** Expires all producers of one replica at once. Their pages stay unwritten. */
final class ProducerTables {
    private ProducerTables() {}

    static void evictProducers(TestBroker broker) {
        ProducerEviction eviction = new ProducerEviction(
                getTable(broker), Long.MAX_VALUE, broker.getLog().getCommittedOffset(), TransactionTable.EMPTY);
        while (!eviction.isComplete()) {
            ProducerPage page = eviction.findNextPage();
            eviction.evictNextRows(page == null ? new byte[0] : page.content().getUnwrittenBytes());
        }
    }

    /** Leaves the state that a lost page or an expiration in release 0.4.0 leaves. */
    static void forgetProducers(TestBroker broker) {
        evictProducers(broker);
        getTable(broker).listPages().forEach(getTable(broker)::forgetPage);
    }

    private static ProducerTable getTable(TestBroker broker) {
        return (ProducerTable) broker.getLog().getProducerHistory();
    }
}
