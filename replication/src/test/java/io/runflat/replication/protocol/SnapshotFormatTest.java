package io.runflat.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.LogPosition;
import io.runflat.storage.LogSnapshot;
import io.runflat.storage.SnapshotPiece;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotFormatTest {
    @ParameterizedTest
    @CsvSource({"3, 3", "4, 4"})
    void pieceHasTheFormatOfTheNegotiatedProtocol(int protocolVersion, int expectedFormatVersion) {
        ByteBuf message = Unpooled.buffer();
        LeaderMessages.writeHeader(message, 0);
        LeaderMessages.writeSnapshotPiece(
                message, 1, LogSnapshot.createEmpty(LogPosition.EMPTY).encodePiece(0, expectedFormatVersion));
        List<SnapshotPiece> pieces = new ArrayList<>();
        var handler = (LeaderMessages.Handler) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {LeaderMessages.Handler.class}, (_, method, arguments) -> {
                    if (method.getName().equals("onSnapshotPiece")) {
                        pieces.add((SnapshotPiece) arguments[1]);
                    }
                    return null;
                });

        LeaderMessages.readMessage(message, protocolVersion, handler);

        assertThat(pieces).extracting(SnapshotPiece::formatVersion).containsExactly(expectedFormatVersion);
    }
}
