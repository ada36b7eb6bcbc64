// Polls overview.json while the page is visible, and renders it.

import * as activity from "./activity.js";
import { createElement, createSpan } from "./elements.js";
import { formatConstant, formatQuantity } from "./format.js";
import * as nodes from "./nodes.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10_000;
const SEVERITY_BY_HEALTH = { HEALTHY: "ok", DEGRADED: "warning", UNAVAILABLE: "critical" };

/** By element ID. */
const RENDERERS = {
  health: ({ health }) => createSpan(`badge ${SEVERITY_BY_HEALTH[health]}`, formatConstant(health)),
  source: ({ clusterId, topicCount, brokerId }) =>
    `Cluster ${clusterId}, ${formatQuantity(topicCount, "topic")}, seen from broker ${brokerId} at ${new Date().toLocaleTimeString()}`,
  totals: activity.renderTotals,
  problems: nodes.renderProblems,
  racks: nodes.renderRacks,
  throughput: activity.renderThroughput,
  "produce-latency": activity.renderProduceLatency,
  "disk-latency": activity.renderDiskLatency,
  topics: ({ topics }) => activity.renderRanking("Topic", topics),
  clients: ({ clients }) => activity.renderRanking("Client ID", clients),
  users: ({ users }) => activity.renderRanking("User", users),
  lags: activity.renderLags,
  moves: activity.renderMoves,
  uploads: activity.renderUploads,
  brokers: nodes.renderBrokers,
};

/** Keeps the nodes that are unchanged, so that a text selection or a tooltip survives an update. */
function updateChildren(current, next) {
  const nextChildren = [...next.childNodes];
  if (current.childNodes.length !== nextChildren.length) {
    current.replaceChildren(...nextChildren);
    return;
  }
  [...current.childNodes].forEach((child, index) => {
    if (child.cloneNode().isEqualNode(nextChildren[index].cloneNode())) {
      if (child.nodeType === Node.ELEMENT_NODE) {
        updateChildren(child, nextChildren[index]);
      }
    } else {
      child.replaceWith(nextChildren[index]);
    }
  });
}

function updateElement(id, content) {
  updateChildren(document.getElementById(id), createElement("div", {}, content));
}

function showOverview(overview) {
  Object.entries(RENDERERS).forEach(([id, render]) => updateElement(id, render(overview)));
  document.getElementById("problems-section").hidden = nodes.listProblems(overview).length === 0;
  document.getElementById("error").hidden = true;
  document.querySelector("main").hidden = false;
  document.title = `Runflat: ${formatConstant(overview.health)}`;
}

function showError(error) {
  updateElement("health", createSpan("badge muted", "unknown"));
  updateElement("error", `This page is out of date: ${error.message}. Retrying. Any broker with a metrics listener serves the same page.`);
  document.getElementById("error").hidden = false;
  document.title = "Runflat: unknown";
}

async function fetchOverview() {
  const response = await fetch("overview.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch(() => {
    throw new Error("the broker does not respond");
  });
  if (!response.ok) {
    throw new Error(`HTTP ${response.status}, ${(await response.text()).trim()}`);
  }
  return response.json();
}

async function pollOverview() {
  await fetchOverview().then(showOverview).catch(showError);
  // A hidden page gets no animation frames, so it sends no requests.
  setTimeout(() => requestAnimationFrame(pollOverview), POLL_INTERVAL_MS);
}

pollOverview();
