"use strict";

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
const TOKEN_KEY = "clustermap-token";
const MAX_BODY_CHARACTERS = 200;

const getElement = (selector) => document.querySelector(selector);
let refreshTimer;

// Strings become text nodes, never markup.
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

const createLabel = (className, text) => createElement("span", className, text);
const createHash = (hash) => createElement("code", "", hash?.slice(0, 12) ?? "unknown");
const formatTime = (timestampMs) => new Date(timestampMs).toLocaleString();

function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createLabel("muted", emptyText);
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  return createElement("table", "", createRow("th", headings), ...rows.map((cells) => createRow("td", cells)));
}

function createDaemonCounts(counts) {
  const className = counts.up_count === counts.daemon_count ? "good" : counts.up_count === 0 ? "bad" : "warning";
  return createLabel(className, `${counts.up_count}/${counts.daemon_count} up, ${counts.in_count} in`);
}

// Leaves unchanged content in the document, which preserves the text selection.
function updateContent(selector, ...children) {
  const container = getElement(selector);
  if (createElement("div", "", ...children).innerHTML !== container.innerHTML) container.replaceChildren(...children);
}

function renderSection(selector, response, createContent) {
  updateContent(selector, ...(response.error ? [createLabel("bad", response.error.message)] : createContent(response)));
}

function describeUpgrade(upgrade) {
  if (upgrade.error) return "unknown";
  if (!upgrade.pending) return "none pending";
  return createLabel("warning", upgrade.can_finalize ? "ready to finalize" : "in progress");
}

function renderSummary(status, upgrade, topology) {
  const entries = [
    ["Quorum", status.quorum ? createLabel("good", "yes") : createLabel("bad", "no")],
    ["Leader", status.leader_id ? `member ${status.leader_id}` : createLabel("bad", "none")],
    ["Epoch", status.stale ? createLabel("bad", `${status.epoch} (stale)`) : status.epoch],
    ["Daemons", topology.error ? "unknown" : createDaemonCounts(topology)],
    ["Upgrade", describeUpgrade(upgrade)],
  ];
  updateContent("#summary", ...entries.map(([name, value]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", "", value))));
}

function createHealth(status) {
  const rows = status.health.map((warning) => [createLabel("warning", warning.code), warning.message, warning.remedy]);
  return [createTable(["Warning", "Cause", "Remedy"], rows, "No warnings.")];
}

function createMembers(status) {
  const rows = status.members.map((member) => [
    member.id,
    member.address,
    member.reachable ? member.state : createLabel("bad", "unreachable"),
    member.epoch,
    createElement("span", member.offered_module === status.active_module ? "" : "warning",
      createHash(member.offered_module)),
  ]);
  return [createTable(["Id", "Address", "State", "Epoch", "Offered module"], rows, "Unknown.")];
}

function createEpochs(epochs) {
  const rows = epochs.items.map((epoch) => [epoch.epoch, createHash(epoch.hash), epoch.change_count]).reverse();
  return [createTable(["Epoch", "Hash", "Changes"], rows, "No epochs.")];
}

function createRacks(topology) {
  const openNames = new Set([...document.querySelectorAll("#racks [open]")].map((details) => details.dataset.name));
  if (topology.racks.length === 0) return [createLabel("muted", "No daemons.")];
  return topology.racks.map((rack) => {
    const rows = rack.hosts.map((host) => [host.name, createDaemonCounts(host)]);
    const summary = createElement("summary", "", `${rack.name}: `, createDaemonCounts(rack));
    const details = createElement("details", "", summary, createTable(["Host", "Daemons"], rows));
    details.dataset.name = rack.name;
    details.open = openNames.has(rack.name);
    return details;
  });
}

function createFaults(faults) {
  const rows = faults.items.map((fault) => [
    fault.id,
    formatTime(fault.timestamp_ms),
    fault.principal,
    `${fault.fault} at ${fault.stage}`,
    createElement("code", "", fault.detail),
    createElement("code", "", fault.body.slice(0, MAX_BODY_CHARACTERS), fault.body.length > MAX_BODY_CHARACTERS ? "…" : ""),
  ]);
  return [createTable(["Id", "Time", "Principal", "Fault", "Detail", "Request"], rows, "No faults.")];
}

function showError(message) {
  getElement("#error").textContent = message;
  getElement("#error").hidden = !message;
  getElement("main").classList.toggle("outdated", Boolean(message));
}

function showSignIn(isVisible) {
  getElement("#sign-in").hidden = !isVisible;
  getElement("#sign-out").hidden = getElement("#updated").hidden = getElement("main").hidden = isVisible;
}

function signOut(message) {
  sessionStorage.removeItem(TOKEN_KEY);
  showSignIn(true);
  showError(message);
}

async function fetchJson(target, token) {
  const options = {headers: {Authorization: `Bearer ${token}`}, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)};
  return (await fetch(target, options)).json();
}

async function refreshPage() {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (token === null) return showSignIn(true);
  try {
    const targets = ["/v1/status", "/v1/upgrade", "/v1/topology", "/v1/epochs?limit=5", "/v1/faults?limit=5"];
    const [status, upgrade, topology, epochs, faults] = await Promise.all(targets.map((target) => fetchJson(target, token)));
    if (sessionStorage.getItem(TOKEN_KEY) !== token) return;
    if (status.error?.code === "unauthorized") return signOut(status.error.message);
    if (status.error) throw new Error(status.error.message);
    renderSummary(status, upgrade, topology);
    renderSection("#health", status, createHealth);
    renderSection("#members", status, createMembers);
    renderSection("#epochs", epochs, createEpochs);
    renderSection("#racks", topology, createRacks);
    renderSection("#faults", faults, createFaults);
    getElement("#updated").textContent = `Member ${status.member_id}, ${formatTime(Date.now())}`;
    showSignIn(false);
    showError("");
  } catch (error) {
    showError(`This member does not answer: ${error.message}`);
  }
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

getElement("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getElement("#token").value.trim());
  event.target.reset();
  refreshPage();
});
getElement("#sign-out").addEventListener("click", () => signOut(""));
refreshPage();
