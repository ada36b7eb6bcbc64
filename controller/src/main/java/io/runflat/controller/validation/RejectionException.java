package io.runflat.controller.validation;

import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Rejects one element of an admin request. Thrown only before the element's first record is written. */
public final class RejectionException extends RuntimeException {
    private final ControllerError error;

    public RejectionException(ControllerError error, String message) {
        super(message, null, false, false);
        this.error = error;
    }

    /** Applies {@code handler} to each element on its own. */
    public static <T> Outcome.Response collectOutcomes(List<T> elements, Consumer<T> handler) {
        List<Outcome> outcomes = new ArrayList<>(elements.size());
        for (T element : elements) {
            try {
                handler.accept(element);
                outcomes.add(Outcome.SUCCESS);
            } catch (RejectionException rejection) {
                outcomes.add(rejection.getOutcome());
            }
        }
        return new Outcome.Response(outcomes);
    }

    public Outcome getOutcome() {
        return new Outcome(error, getMessage());
    }
}
