package io.runflat.common.file;

import java.io.IOException;

/** The volume has no free space (ENOSPC). Part of the failed write may have been applied. */
public final class DiskFullException extends IOException {
    public DiskFullException(String message) {
        super(message);
    }
}
