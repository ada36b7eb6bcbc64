package io.runflat.control.protocol;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result for one element of an admin request. {@code message} is for the user. */
public record Outcome(ControllerError error, @Nullable String message) {
    public static final Outcome SUCCESS = new Outcome(ControllerError.NONE, null);

    /** {@code outcomes} is parallel to the elements of the request. */
    public record Response(List<Outcome> outcomes) {
        static Response createUniform(int elementCount, ControllerError error) {
            return new Response(Collections.nCopies(elementCount, new Outcome(error, null)));
        }
    }

    public boolean isSuccess() {
        return error == ControllerError.NONE;
    }
}
