/** The controller's connections: heartbeats, requests and the stream of committed metadata. */
@NullMarked
package io.runflat.controller.service;

import org.jspecify.annotations.NullMarked;
