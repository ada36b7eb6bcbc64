package io.runflat.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.replication.ClientActivity;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnsequencedProducersTest {
    private final UnsequencedProducers producers = new UnsequencedProducers();

    @Test
    void keepsOnlyFourConnectionsAndCountsFurtherOnesForTenMinutes() {
        List<ClientActivity> clients =
                Stream.generate(ClientActivity::new).limit(1_000).toList();
        clients.forEach(client -> producers.recordBatch(client, 0));
        assertThat(producers.hasOpenConnection(600_000)).isTrue();
        clients.subList(0, 4).forEach(ClientActivity::markClosed);

        assertThat(producers.hasOpenConnection(599_999)).isTrue();
        assertThat(producers.hasOpenConnection(600_000)).isFalse();
    }
}
