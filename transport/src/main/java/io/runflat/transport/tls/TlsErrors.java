package io.runflat.transport.tls;

import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Recognizes TLS failures among the exceptions of a channel. */
public final class TlsErrors {
    private TlsErrors() {}

    /** Returns a description without received bytes, which may hold a password, or null for another kind of error. */
    public static @Nullable String findDescription(Throwable error) {
        Throwable cause = error instanceof DecoderException ? error.getCause() : error;
        return switch (cause) {
            case NotSslRecordException _ -> "the peer does not use TLS";
            case SSLException tls ->
                tls.getMessage()
                        + (tls.getCause() == null ? "" : ": " + tls.getCause().getMessage());
            case null, default -> null;
        };
    }
}
