package io.runflat.controller.validation;

import io.runflat.controller.protocol.ControllerError;
import io.runflat.controller.protocol.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Refuses one element of an admin request. Thrown only before the element's first record is written. */
public final class RefusalException extends RuntimeException {
    private final ControllerError error;

    public RefusalException(ControllerError error, String message) {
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
            } catch (RefusalException refusal) {
                outcomes.add(refusal.getOutcome());
            }
        }
        return new Outcome.Response(outcomes);
    }

    public Outcome getOutcome() {
        return new Outcome(error, getMessage());
    }
}
