package io.runflat.replication.status;

import io.netty.buffer.ByteBuf;
import io.runflat.storage.DataDirectory;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import java.util.List;

/** Answers each message, whatever its content, with the {@link BrokerStatus}. It reads only memory. */
public record StatusService(Connection connection, List<DataDirectory> directories, BackfillTracker tracker)
        implements ConnectionListener {
    @Override
    public void onMessage(ByteBuf request) {
        if (!connection.isWritable()) {
            connection.close();
            return;
        }
        List<BrokerStatus.Directory> statuses =
                directories.stream().map(BrokerStatus::describeDirectory).toList();
        ByteBuf response = connection.allocateMessage(0);
        BrokerStatus.CODEC.encode(new BrokerStatus(statuses, tracker.getProgress()), response);
        connection.send(response);
    }

    @Override
    public void onClosed(CloseCause cause) {}
}
