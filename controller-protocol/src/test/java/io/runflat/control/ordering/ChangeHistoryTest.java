package io.runflat.control.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.ordering.ChangeHistory.Decision;
import io.runflat.control.protocol.ArrivalInterval;
import io.runflat.control.protocol.RequestOrigin;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeHistoryTest {
    private static final int RESOURCE_COUNT = 20;
    private static final List<Long> RESOURCE_IDS = List.of(1L);

    private record Change(long resourceId, long connectionId, long timeNanos) {}

    private final ChangeHistory history = new ChangeHistory();

    /** The connection is accepted at 10, is idle from 20, and is read at 30. Its close deadline is 40. */
    @ParameterizedTest
    @CsvSource({
        "10, false, false, 30, APPLY",
        "11, false, true, 40, REJECT",
        "20, true, false, 30, APPLY",
        "21, true, true, 39, AWAIT_CONFIRMATION",
        "30, true, false, 40, AWAIT_CONFIRMATION",
        "30, true, true, 40, APPLY",
        "31, true, true, 40, REJECT"
    })
    void decidesByTheTimeOfAnotherConnectionsChange(
            long changeNanos, boolean isConnected, boolean isAcknowledged, long nowNanos, Decision expectedDecision) {
        history.recordChange(RESOURCE_IDS, 2, changeNanos, RESOURCE_COUNT);
        history.recordChange(RESOURCE_IDS, 1, 35, RESOURCE_COUNT);
        var origin = new RequestOrigin(
                30, ArrivalInterval.createExact(30), 10, 10, 1, () -> isConnected, () -> isAcknowledged);

        assertThat(history.decideRequest(origin, RESOURCE_IDS, nowNanos)).isEqualTo(expectedDecision);
    }

    @Test
    void changeOfUnknownResourcesConflictsWithEveryResourceOfOtherConnections() {
        history.recordChangeOfAllResources(2, 31);

        assertThat(history.decideRequest(createOrigin(1, 30), RESOURCE_IDS, 40)).isEqualTo(Decision.REJECT);
        assertThat(history.decideRequest(createOrigin(2, 30), RESOURCE_IDS, 40)).isEqualTo(Decision.APPLY);
        assertThat(history.decideRequest(createOrigin(1, 30), List.of(), 40)).isEqualTo(Decision.APPLY);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, RESOURCE_COUNT})
    void missesNoConflictAndIsExactWithinItsCapacity(int capacity) {
        SplittableRandom random = new SplittableRandom(capacity);
        List<Change> changes = new ArrayList<>();
        for (long nowNanos = 0; nowNanos < 3_000; nowNanos++) {
            var request =
                    new Change(random.nextLong(RESOURCE_COUNT), random.nextLong(3), nowNanos - random.nextLong(60));
            boolean hasConflict = changes.stream()
                    .anyMatch(change -> change.resourceId() == request.resourceId()
                            && change.connectionId() != request.connectionId()
                            && change.timeNanos() > request.timeNanos());
            List<Long> resourceIds = List.of(request.resourceId());

            if (hasConflict || capacity == RESOURCE_COUNT) {
                assertThat(history.decideRequest(
                                createOrigin(request.connectionId(), request.timeNanos()), resourceIds, nowNanos))
                        .isEqualTo(hasConflict ? Decision.REJECT : Decision.APPLY);
            }
            history.recordChange(resourceIds, request.connectionId(), request.timeNanos(), capacity);
            changes.add(request);
        }
    }

    private static RequestOrigin createOrigin(long connectionId, long arrivalNanos) {
        return new RequestOrigin(
                arrivalNanos,
                ArrivalInterval.createExact(arrivalNanos),
                0,
                arrivalNanos,
                connectionId,
                () -> true,
                () -> true);
    }
}
