package io.runflat.replication.transaction;

import io.netty.buffer.ByteBuf;
import io.runflat.replication.transaction.TransactionMessages.Call;
import io.runflat.replication.transaction.TransactionMessages.Reply;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;

/** Passes the requests of one connection to a shard's handler. */
final class TransactionService implements ConnectionListener {
    private final Connection connection;
    private final TransactionHandler handler;

    TransactionService(Connection connection, TransactionHandler handler) {
        this.connection = connection;
        this.handler = handler;
    }

    @Override
    public void onMessage(ByteBuf message) {
        Call call = TransactionMessages.CALL_CODEC.decode(message);
        handler.handleRequest(call.target(), call.request(), response -> {
            ByteBuf reply = connection.allocateMessage(0);
            TransactionMessages.REPLY_CODEC.encode(new Reply(call.callId(), response), reply);
            connection.sendAtCycleEnd(reply);
        });
    }

    @Override
    public void onClosed(CloseCause cause) {}
}
