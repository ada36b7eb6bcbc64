package io.runflat.common.file;

import java.io.IOException;

/** The volume has no free space (ENOSPC). Part of the failed write may have been applied. */
public final class DiskFullException extends IOException {
    public DiskFullException(String message) {
        super(message);
    }

    /** The JDK exposes ENOSPC and EDQUOT only through the C library's message. */
    public static boolean isCauseOf(Throwable error) {
        String message = String.valueOf(error.getMessage());
        Throwable cause = error.getCause();
        return error instanceof DiskFullException
                || message.contains("No space left on device")
                || message.contains("uota exceeded")
                || (cause != null && isCauseOf(cause));
    }
}
