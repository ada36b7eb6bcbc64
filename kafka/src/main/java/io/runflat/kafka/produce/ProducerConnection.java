package io.runflat.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.runflat.kafka.connection.ClientConnection;
import io.runflat.kafka.memory.HeldBatchMemory;
import io.runflat.kafka.protocol.ClientSoftware;
import io.runflat.kafka.record.RecordComparison;
import io.runflat.replication.BatchSupport;
import io.runflat.replication.ClientActivity;
import io.runflat.replication.ClientProfile;

/** What the Produce requests of one connection share. It is resolved at the first one. Thread-safe. */
record ProducerConnection(
        ClientSoftware software, ClientProfile profile, ClientActivity activity, HeldBatchMemory heldBatches)
        implements BatchSupport {
    static ProducerConnection resolveProducer(ClientConnection connection, String clientId) {
        ClientSoftware software = ClientSoftware.getSoftware(connection.getChannel(), clientId);
        return new ProducerConnection(
                software, software.createProfile(), connection.getActivity(), connection.getHeldBatches());
    }

    @Override
    public ByteBuf copyBatch(ByteBuf source, int index, int length) {
        return heldBatches.copyBatch(source, index, length);
    }

    @Override
    public void releaseCopy(ByteBuf copy) {
        heldBatches.releaseCopy(copy);
    }

    @Override
    public boolean haveSameRecords(ByteBuf batch, ByteBuf storedBatch) {
        return RecordComparison.haveSameRecords(batch, storedBatch);
    }
}
