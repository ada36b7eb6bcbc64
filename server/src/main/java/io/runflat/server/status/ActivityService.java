package io.runflat.server.status;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers one request per connection with the {@link BrokerActivity}. Owned by the connection's loop. */
public final class ActivityService implements ConnectionListener {
    private static final Logger LOG = LoggerFactory.getLogger(ActivityService.class);

    private final Connection connection;
    private final EventLoop loop;
    private final Function<BrokerActivity.Request, CompletableFuture<byte[]>> encodeActivity;
    private boolean hasRequest;

    /** {@code encodeActivity} works on another thread. */
    public ActivityService(
            Connection connection,
            EventLoop loop,
            Function<BrokerActivity.Request, CompletableFuture<byte[]>> encodeActivity) {
        this.connection = connection;
        this.loop = loop;
        this.encodeActivity = encodeActivity;
    }

    @Override
    public void onMessage(ByteBuf message) {
        if (hasRequest) {
            connection.close();
            return;
        }
        hasRequest = true;
        var _ = encodeActivity
                .apply(BrokerActivity.Request.CODEC.decode(message))
                .whenCompleteAsync(
                        (response, error) -> {
                            if (error == null) {
                                connection.send(connection
                                        .allocateMessage(response.length)
                                        .writeBytes(response));
                            } else {
                                LOG.error("Cannot describe the broker's activity; report this as a bug", error);
                                connection.close();
                            }
                        },
                        loop);
    }

    @Override
    public void onClosed(CloseCause cause) {}
}
