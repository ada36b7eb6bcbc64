package io.runflat.kafka.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.runflat.kafka.memory.ClientMemory.Pool;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Slow clients have filled a reserve while the pool is exhausted. */
final class ReadAdmissionTest {
    private static final int POOL_BYTES = 4 << 20;
    private static final int CLIENT_COUNT = 200;

    private final ClientMemory memory = new ClientMemory(_ -> POOL_BYTES);

    @BeforeEach
    void exhaustPool() {
        memory.getBudget(Pool.REQUESTS).addBytes(POOL_BYTES);
    }

    @ParameterizedTest
    @ValueSource(ints = {60_000, 900_000})
    void bufferedRequestDoesNotWaitForIncompleteOnes(int frameBytes) {
        Client last = addClients(frameBytes, false).getLast();
        assertThat(last.tryAdmitRead()).isFalse();

        last.unreadBytes = frameBytes;

        assertThat(last.tryAdmitRead()).isTrue();
    }

    @Test
    void bufferedRequestsStayWithinTheReserveAndTakeTurns() {
        int frameBytes = 60_000;
        addClients(frameBytes, false);
        List<Client> buffered = addClients(frameBytes, true);

        for (Client client : buffered) {
            assertThat(memory.getBudget(Pool.SMALL_REQUEST_RESERVE).getUsedBytes())
                    .isLessThan(POOL_BYTES + 2 * frameBytes);
            assertThat(client.tryAdmitRead()).isTrue();
            client.admission.recordCompleteFrame();
            client.admission.releaseHeldReservation();
        }
    }

    @Test
    void requestAboveItsSocketBufferDoesNotWaitIfItsClientHasCompletedOne() {
        int frameBytes = 900_000;
        Client established = new Client(frameBytes, true);
        assertThat(established.tryAdmitRead()).isTrue();
        established.admission.recordCompleteFrame();
        established.admission.releaseHeldReservation();
        Client unknown = addClients(frameBytes, false).getLast();

        established.unreadBytes = 100_000;
        unknown.unreadBytes = 100_000;

        assertThat(unknown.tryAdmitRead()).isFalse();
        assertThat(established.tryAdmitRead()).isTrue();
    }

    /** Its connection would close after 20 to 30 s in any case. */
    @ParameterizedTest
    @CsvSource({"1500, true", "20000, false"})
    void requestThatCannotCompleteBeforeItsTimeoutIsStalled(int bytesPerCheck, boolean isExpectedToStall) {
        int missingBytes = 900_000;
        Client first = addClients(missingBytes, false).getFirst();

        boolean isStalled = false;
        for (int count = 0; count < 16 && !isStalled; count++) {
            missingBytes -= bytesPerCheck;
            isStalled = first.admission.pollStall(missingBytes);
        }

        assertThat(isStalled).isEqualTo(isExpectedToStall);
    }

    private List<Client> addClients(int frameBytes, boolean isBuffered) {
        List<Client> clients = Stream.generate(() -> new Client(frameBytes, isBuffered))
                .limit(CLIENT_COUNT)
                .toList();
        clients.forEach(Client::tryAdmitRead);
        return clients;
    }

    private final class Client {
        final ReadAdmission admission;
        private final int frameBytes;
        int unreadBytes;

        Client(int frameBytes, boolean isBuffered) {
            this.frameBytes = frameBytes;
            this.unreadBytes = isBuffered ? frameBytes : 0;
            this.admission = new ReadAdmission(
                    memory,
                    new HeldBatchMemory(UnpooledByteBufAllocator.DEFAULT, memory),
                    byteCount -> unreadBytes >= byteCount,
                    () -> {});
        }

        boolean tryAdmitRead() {
            return admission.tryAdmitRead(false, frameBytes, ReadAdmission.TINY_REQUEST_BYTES, () -> false);
        }
    }
}
