package io.runflat.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.groups.GroupCluster;
import io.runflat.kafka.protocol.ClientSoftware;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** EndTxn for a transaction that has no participant. */
class EmptyTransactionTest {
    private static final String ID = "payments";

    private final WireClient client = new WireClient(new GroupCluster(1), 0);

    @ParameterizedTest
    @CsvSource({
        "JAVA, 5, true, CONCURRENT_TRANSACTIONS, INVALID_TXN_STATE",
        "JAVA, 4, true, INVALID_TXN_STATE, INVALID_TXN_STATE",
        "OTHER, 5, true, INVALID_TXN_STATE, INVALID_TXN_STATE",
        "LIBRDKAFKA, 1, false, INVALID_PRODUCER_ID_MAPPING, INVALID_PRODUCER_ID_MAPPING",
        "LIBRDKAFKA, 1, true, INVALID_TXN_STATE, INVALID_TXN_STATE",
        "KAFKAJS, 1, false, INVALID_TXN_STATE, INVALID_TXN_STATE"
    })
    void clientThatCausesItGetsAnErrorFromWhichItRecovers(
            ClientSoftware software, int version, boolean isCommit, Errors firstError, Errors secondError) {
        client.software = software;
        InitProducerIdResponseData producer = client.sendRequest(
                new InitProducerIdRequestData().setTransactionalId(ID).setTransactionTimeoutMs(60_000),
                5,
                InitProducerIdResponseData.class);
        EndTxnRequestData request = new EndTxnRequestData()
                .setTransactionalId(ID)
                .setProducerId(producer.producerId())
                .setProducerEpoch(producer.producerEpoch())
                .setCommitted(isCommit);

        assertThat(client.sendRequest(request, version, EndTxnResponseData.class)
                        .errorCode())
                .isEqualTo(firstError.code());
        assertThat(client.sendRequest(request, version, EndTxnResponseData.class)
                        .errorCode())
                .isEqualTo(secondError.code());
    }
}
