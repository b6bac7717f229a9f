// Polls the overview, shows it, and says when it is out of date.

import { assessHealth, createAuditTrail, createCoordinators, createHealth, createSummary, createWorkers } from "./cluster.js";
import { createElement, updateChildren } from "./dom.js";
import { formatDuration, formatTime } from "./format.js";
import { createBatches, createJobs, createThroughput } from "./work.js";

const REFRESH_INTERVAL_MS = 1000;
const STALE_AFTER_MS = 4000;
const REQUEST_TIMEOUT_MS = 12000;

const getElement = (id) => document.getElementById(id);
const main = document.querySelector("main");
let query = { phase: "", search: "", offset: 0, limit: 10, history_s: getElement("history").value };
let overview, selectedWorker, refreshTimer;
let receivedAt = Date.now();
let errorMessage = "";

function showOverview() {
  const { cluster } = overview;
  const sections = {
    health: createHealth(cluster),
    batches: createBatches(cluster.batches),
    summary: createSummary(cluster),
    throughput: createThroughput(cluster.workload.history),
    coordinators: createCoordinators(cluster.coordinators),
    workers: createWorkers(overview, selectedWorker),
    jobs: createJobs(overview, query),
    audit: createAuditTrail(overview.audit_events),
    updated: [new Text(`Updated ${formatTime(overview.generated_at)}`)],
  };
  for (const [id, nodes] of Object.entries(sections)) updateChildren(getElement(id), nodes);
  getElement("health").className = `wide ${assessHealth(cluster)[0]}`;
  main.hidden = false;
}

/** Runs on its own timer, because a request to a paused process neither succeeds nor fails. */
function showFreshness() {
  const ageMs = Date.now() - receivedAt;
  const isStale = Boolean(errorMessage) || ageMs > STALE_AFTER_MS;
  getElement("error").hidden = !isStale;
  main.classList.toggle("stale", isStale);
  document.title = `${isStale ? "Out of date" : overview ? assessHealth(overview.cluster)[1] : "Loading"} · privmm`;
  updateChildren(getElement("error"), isStale ? [
    createElement("h2", {}, `This page is out of date: no answer for ${formatDuration(ageMs / 1000)}`),
    createElement("p", {}, errorMessage || "The cluster or the dashboard process does not answer."),
  ] : []);
}

async function fetchOverview(parameters) {
  const response = await fetch(`overview?${new URLSearchParams(parameters)}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) })
    .catch(() => Promise.reject(new Error("The dashboard process does not answer.")));
  if (response.status === 403) throw new Error(await response.text());
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

async function refreshPage() {
  const sentQuery = query;
  try {
    const reply = await fetchOverview(sentQuery);
    if (sentQuery !== query) return;
    const lastOffset = query.limit * Math.max(0, Math.ceil(reply.matching_job_count / query.limit) - 1);
    if (query.offset > lastOffset) return changeQuery({ offset: lastOffset });
    [overview, receivedAt, errorMessage] = [reply, Date.now(), ""];
    showOverview();
  } catch (error) {
    if (sentQuery !== query) return;
    errorMessage = error.message;
  }
  showFreshness();
  refreshTimer = setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

/** The reply to an earlier query is dropped, and schedules no refresh. */
function changeQuery(changes) {
  query = { ...query, ...changes };
  clearTimeout(refreshTimer);
  refreshPage();
}

getElement("search").addEventListener("input", ({ target }) => changeQuery({ search: target.value, offset: 0 }));
getElement("history").addEventListener("change", ({ target }) => changeQuery({ history_s: target.value }));
getElement("jobs").addEventListener("click", ({ target: { dataset } }) => {
  if ("phase" in dataset) changeQuery({ phase: dataset.phase, offset: 0 });
  if ("offset" in dataset) changeQuery({ offset: Number(dataset.offset) });
});
getElement("workers").addEventListener("click", ({ target: { dataset } }) => {
  selectedWorker = dataset.worker ?? selectedWorker;
  showOverview();
});
setInterval(showFreshness, 500);
refreshPage();
