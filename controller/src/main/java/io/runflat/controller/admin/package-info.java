/** Admin requests for topics, dynamic settings, ACLs, credentials and quotas. */
@NullMarked
package io.runflat.controller.admin;

import org.jspecify.annotations.NullMarked;
