/** The blocking file system interface that production, fault injection and the simulator implement. */
@NullMarked
package io.runflat.common.file;

import org.jspecify.annotations.NullMarked;
