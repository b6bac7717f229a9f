"use strict";
// Names and messages come from users, so they enter the document only as text nodes and properties.

const REFRESH_INTERVAL_MS = 1000;

const getElement = (id) => document.getElementById(id);
const formatTime = (seconds) => new Date(seconds * 1000).toLocaleString("sv");
const formatCount = (count) => count.toLocaleString("en");

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function formatQuantity(value, unit) {
  const exponent = Math.min(5, Math.floor(Math.log10(Math.max(1, value)) / 3));
  const prefix = ["", "k", "M", "G", "T", "P"][exponent];
  return `${Number((value / 1000 ** exponent).toPrecision(3))} ${prefix}${unit}`;
}

function createBar(fraction, text) {
  return createElement("span", {}, createElement("progress", { value: fraction }), text);
}

function renderTable(id, headings, rows) {
  const createCell = (content) => createElement("td", typeof content === "string" ? { title: content } : {}, content);
  const body = rows.map((row) => createElement("tr", {}, ...row.map(createCell)));
  const emptyRow = createElement("tr", {}, createElement("td", { className: "empty", colSpan: headings.length }, "None"));
  getElement(id).replaceChildren(
    createElement("thead", {}, createElement("tr", {}, ...headings.map((text) => createElement("th", {}, text)))),
    createElement("tbody", {}, ...(body.length ? body : [emptyRow])),
  );
}

function renderSummary(cluster) {
  const items = {
    "Active workers": cluster.worker_counts.active,
    "Excluded workers": cluster.worker_counts.excluded,
    "Collusion threshold": cluster.collusion_threshold,
    "Unfinished jobs": cluster.job_counts.queued + cluster.job_counts.running,
    "Succeeded jobs": cluster.job_counts.succeeded,
    "Failed jobs": cluster.job_counts.failed,
    "Under-replicated chunks": cluster.replication.under_replicated_count,
  };
  getElement("summary").replaceChildren(...Object.entries(items).map(([label, count]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, formatCount(count)))));
}

function renderWorkers(workers) {
  const speeds = workers.filter((worker) => worker.state === "active").map((worker) => worker.macs_per_second);
  // The 95th percentile, so that one outlier does not flatten the scale.
  const measured = speeds.filter(Boolean).sort((first, second) => first - second);
  const topSpeed = measured[Math.floor(0.95 * measured.length)] ?? 0;
  getElement("top-speed").textContent = formatQuantity(topSpeed, "MAC/s");
  // Cells are updated in place, which keeps a tooltip open.
  const grid = getElement("workers");
  while (grid.children.length > workers.length) grid.lastChild.remove();
  workers.forEach((worker, index) => {
    const cell = grid.children[index] ?? grid.appendChild(createElement("i", { role: "img" }));
    const isUnmeasured = worker.state === "active" && !worker.macs_per_second;
    cell.className = `worker ${worker.state}${isUnmeasured ? " unmeasured" : ""}`;
    cell.textContent = worker.state === "excluded" ? "×" : "";
    cell.title = `${worker.name}: ${worker.state}, ${formatQuantity(worker.macs_per_second, "MAC/s")}, `
      + `${formatCount(worker.accepted_piece_count)} pieces`;
    cell.style.setProperty("--speed", `${Math.min(100, 100 * worker.macs_per_second / (topSpeed || 1))}%`);
  });
  renderTable("exclusions", ["Worker", "Since", "Evidence"], workers
    .filter((worker) => worker.state === "excluded")
    .map((worker) => [
      worker.name,
      formatTime(worker.excluded_at),
      worker.job_id ? `${worker.evidence} (job ${worker.job_id})` : worker.evidence,
    ]));
}

function renderCoordinators(coordinators) {
  renderTable("coordinators", ["Name", "State", "Stripes", "Load / cores", "Disk"], coordinators.map((node) => {
    if (!node.is_reachable) return [node.name, createElement("span", { className: "failed" }, "unreachable"), "", "", ""];
    return [
      node.name,
      node.is_retiring ? "retiring" : node.is_leader ? "leader" : "ready",
      formatCount(node.open_stripe_count),
      createBar(node.load_average / node.cpu_count, `${node.load_average.toFixed(1)} / ${node.cpu_count}`),
      createBar(1 - node.disk_free_bytes / (node.disk_total_bytes || 1), `${formatQuantity(node.disk_free_bytes, "B")} free`),
    ];
  }));
}

function renderJobs(jobs, jobCounts) {
  const totalCount = Object.values(jobCounts).reduce((sum, count) => sum + count, 0);
  getElement("job-note").textContent = totalCount > jobs.length ? `${jobs.length} of ${formatCount(totalCount)}` : "";
  const headings = ["Job", "Inputs", "Shape", "State", "Progress", "Pieces", "Rejected", "Traffic", "Plan or error"];
  renderTable("jobs", headings, jobs.map((job) => [
    job.id,
    `${job.a_name} × ${job.b_name}`,
    job.shape.map(formatCount).join(" × "),
    createElement("span", { className: job.state }, job.state),
    createBar(job.progress, `${Math.floor(100 * job.progress)}%`),
    formatCount(job.accepted_piece_count),
    formatCount(job.rejected_piece_count),
    formatQuantity(job.sent_bytes + job.received_bytes, "B"),
    job.error ?? job.plan?.reason ?? "",
  ]));
}

function renderOverview(overview) {
  getElement("updated").textContent = `Updated ${formatTime(overview.generated_at)}`;
  renderSummary(overview.cluster);
  renderWorkers(overview.workers);
  renderCoordinators(overview.cluster.coordinators);
  renderJobs(overview.jobs, overview.cluster.job_counts);
  renderTable("audit", ["Time", "Action", "Subject", "By"], overview.audit_events.reverse().map((event) =>
    [formatTime(event.recorded_at), event.action, event.subject, event.actor]));
}

async function refreshPage() {
  let message = "";
  try {
    const response = await fetch("overview");
    const body = await response.json();
    if (!response.ok) throw new Error(body.error);
    renderOverview(body);
  } catch (error) {
    message = `This page is out of date: ${error.message}`;
  }
  Object.assign(getElement("error"), { textContent: message, hidden: !message });
  document.querySelector("main").classList.toggle("stale", Boolean(message));
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
