package io.runflat.kafka.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.audit.Caller;
import io.runflat.kafka.AuditRecorder;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AuditedRequestTest {
    /** The producer is already fenced while its transaction is being aborted. */
    @ParameterizedTest
    @CsvSource({"NONE, success", "CONCURRENT_TRANSACTIONS, unknown", "TRANSACTIONAL_ID_AUTHORIZATION_FAILED, failure"})
    void recordsTheOutcomeOfAFencing(Errors error, String expectedOutcome) {
        var request = new InitProducerIdRequestData().setTransactionalId("payments");
        try (AuditRecorder audit = new AuditRecorder()) {
            new AuditedRequest(new AuditSelector(), new Caller("User:alice", "127.0.0.1:1", null), request)
                    .recordResponse(new InitProducerIdResponseData().setErrorCode(error.code()));

            assertThat(audit.listLines())
                    .singleElement()
                    .asString()
                    .contains("User:alice", "payments", expectedOutcome);
        }
    }
}
