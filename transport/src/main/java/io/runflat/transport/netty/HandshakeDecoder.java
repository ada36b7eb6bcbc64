package io.runflat.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.Future;
import io.runflat.common.MalformedDataException;
import io.runflat.transport.tls.TlsErrors;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Identifies the protocol of an accepted channel, hands the channel over, and removes itself. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a failed close.
final class HandshakeDecoder extends ByteToMessageDecoder {
    private static final Logger LOG = LoggerFactory.getLogger(HandshakeDecoder.class);
    /** Longer than the initiator's timeout, because some Kafka clients connect before they have a request. */
    private static final long IDLE_TIMEOUT_MS = 60_000;

    private final BiConsumer<Channel, Handshake> internalHandler;
    private final Consumer<Channel> otherProtocolHandler;
    private @Nullable Future<?> timeout;

    HandshakeDecoder(BiConsumer<Channel, Handshake> internalHandler, Consumer<Channel> otherProtocolHandler) {
        this.internalHandler = internalHandler;
        this.otherProtocolHandler = otherProtocolHandler;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        ReplaceableReceiveAllocator.installOn(context.channel().config());
        timeout = context.executor().schedule(() -> context.close(), IDLE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        UnidentifiedConnections.markIdentified(context.channel());
        if (timeout != null) {
            timeout.cancel(false);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (input.readableBytes() < Integer.BYTES || !context.channel().isActive()) {
            return;
        }
        if (input.getInt(input.readerIndex()) != Handshake.MAGIC) {
            otherProtocolHandler.accept(context.channel());
            context.pipeline().remove(this);
            return;
        }
        Handshake handshake = Handshake.decode(input);
        if (handshake != null) {
            if (input.isReadable()) {
                throw new MalformedDataException(input.readableBytes() + " bytes follow the unanswered handshake");
            }
            context.pipeline().remove(this);
            internalHandler.accept(context.channel(), handshake);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        LOG.debug(
                "Closing the connection from {}: {}",
                context.channel().remoteAddress(),
                Objects.requireNonNullElse(TlsErrors.findDescription(error), error));
        context.close();
    }
}
