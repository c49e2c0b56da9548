import {createDetails, createElement, createLabel, createTable, getElement, updateContent} from "/dom.js";

const REFRESH_INTERVAL_MS = 2000;
const SILENCE_WARNING_MS = 2500;
const REQUEST_TIMEOUT_MS = 10000;
const TOKEN_KEY = "clustermap-token";
const EPOCH_COUNT = 5;
const MAX_ROW_COUNT = 200;
const MAX_PG_COUNT = 50;
// Worst first, so that many degraded PGs hide no inactive one.
const PG_STATE_FILTERS = ["inactive", "below_min_size", "unreported", "degraded"];
const MAX_COMMAND_CHARACTERS = 2000;
// Exceeds the number of faults before commit that a member retains.
const MAX_FAULT_COUNT = 300;

// What was loaded for each open details element, by its key.
const detailContents = new Map();
// The faults of each cause and principal since the page was opened, so that frequent faults displace no rare one.
const faultsByCause = new Map();
// Some faults were not fetched, so the counts are lower bounds.
let hasSkippedFaults = false;
// The newest epoch to list. While it is null, the list follows the cluster.
let selectedEpoch = null;
let newestListedEpoch = 0;
let oldestRetainedEpoch = 1;
let refreshTimer;
let refreshCount = 0;
let isFetchingPgs = false;

const createHash = (hash) => createElement("code", "", hash?.slice(0, 12) ?? "unknown");
const formatTime = (timestampMs) => timestampMs ? new Date(timestampMs).toLocaleString() : "";
const createCode = (text) =>
  createElement("code", "", text.slice(0, MAX_COMMAND_CHARACTERS), text.length > MAX_COMMAND_CHARACTERS ? "…" : "");

async function fetchJson(target) {
  const headers = {Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`};
  return (await fetch(target, {headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)})).json();
}

async function fetchOrThrow(target) {
  const response = await fetchJson(target);
  if (response.error) throw new Error(response.error.message);
  return response;
}

// A page ends early after large epochs.
async function fetchEpochs() {
  const limit = Math.max(1, Math.min(EPOCH_COUNT, (selectedEpoch ?? Infinity) + 1 - oldestRetainedEpoch));
  const since = selectedEpoch === null ? "" : `&since=${selectedEpoch + 1 - limit}`;
  const page = await fetchJson(`/v1/epochs?limit=${limit}${since}`);
  oldestRetainedEpoch = page.oldest_epoch || oldestRetainedEpoch;
  const lastEpoch = Math.min(page.epoch, selectedEpoch ?? Infinity);
  for (let next = page; next.items?.length > 0 && Number(next.next_cursor) <= lastEpoch;) {
    next = await fetchJson(`/v1/epochs?cursor=${next.next_cursor}&limit=${lastEpoch + 1 - next.next_cursor}`);
    page.items.push(...next.items ?? []);
  }
  return page;
}

// The epochs of applied commands never fall along the log, so this is a binary search.
async function fetchEpochCommands(epoch) {
  let low = 1;
  let high = (await fetchOrThrow("/v1/commands?order=desc&limit=1")).items[0]?.log_index ?? 1;
  while (high - low > 1) {
    const middle = Math.floor((low + high) / 2);
    const first = (await fetchOrThrow(`/v1/commands?since=${middle}&order=asc&limit=5`)).items.find((item) => item.epoch);
    first?.epoch < epoch ? low = middle : high = middle;
  }
  const commands = [];
  for (let start = `since=${low}`; start && commands.length < MAX_ROW_COUNT;) {
    const page = await fetchOrThrow(`/v1/commands?${start}&order=asc&limit=50`);
    commands.push(...page.items.filter((item) => item.epoch === epoch && item.has_published_writes !== false));
    start = page.next_cursor && !page.items.some((item) => item.epoch > epoch) && `cursor=${page.next_cursor}`;
  }
  return commands;
}

async function fetchPgs() {
  const pgsByName = new Map();
  for (const filter of PG_STATE_FILTERS) {
    const page = await fetchJson(`/v1/pgs?state=${filter}&limit=${MAX_PG_COUNT + 1}`);
    if (page.error) return page;
    for (const item of page.items) pgsByName.set(`${item.pool} ${item.pg}`, item);
    if (!page.has_reports) return {items: page.items, emptyText: "No daemon sends status reports."};
    if (pgsByName.size > MAX_PG_COUNT) break;
  }
  return {items: [...pgsByName.values()]};
}

// The newest fault of a rare cause or principal may be older than the page.
async function fetchFaults() {
  const page = await fetchJson(`/v1/faults?limit=${getFaultLimit()}`);
  const isMissing = (id) => !page.items.some((fault) => fault.id === id) && !isFaultKnown({id});
  const missingIds = page.groups?.map((group) => group.latest_id).filter(isMissing) ?? [];
  const answers = await Promise.all(missingIds.map((id) => fetchJson(`/v1/faults/${id}`)));
  const olderItems = answers.flatMap((answer) => answer.item ?? []);
  if (page.items && hasFaultGap(page)) {
    const listedCauses = new Set(page.items.map(makeCauseKey));
    const {items = []} = await fetchJson(`/v1/faults?limit=${MAX_FAULT_COUNT}`);
    olderItems.push(...items.filter((fault) => !listedCauses.has(makeCauseKey(fault))));
  }
  return {...page, olderItems};
}

function createRemainder(count) {
  return count > MAX_ROW_COUNT ? createLabel("muted", `The first ${MAX_ROW_COUNT} of ${count} are shown.`) : "";
}

async function loadEpoch(number) {
  const [epoch, commands] = await Promise.all([fetchOrThrow(`/v1/epochs/${number}`), fetchEpochCommands(Number(number))]);
  const commandRows = commands.map((item) => [formatTime(item.timestamp_ms), item.principal, item.log_index]);
  const changeRows = epoch.changes.slice(0, MAX_ROW_COUNT).map(
    (change) => [`${change.operation} ${change.kind}`, change.name, createCode(change.item ? JSON.stringify(change.item) : "")]);
  return createElement("div", "", createTable(["Time", "Principal", "Log index"], commandRows, "No retained command."),
    createTable(["Change", "Name", "Record"], changeRows, "No changes."), createRemainder(epoch.change_count));
}

async function loadRack(name) {
  const page = await fetchOrThrow(`/v1/daemons?rack=${encodeURIComponent(name)}&up=false&limit=${MAX_ROW_COUNT}`);
  const rows = page.items.map((daemon) => [
    daemon.id, daemon.host, formatTime(daemon.down_since_ms),
    `${daemon.down_reason ?? ""}${daemon.down_reporters ? ` from ${daemon.down_reporters.join(", ")}` : ""}`,
    daemon.in ? "in" : "out",
  ]);
  return createElement("div", "", createTable(["Down daemon", "Host", "Since", "Reason", "State"], rows, "No daemon is down."),
    page.next_cursor ? createLabel("muted", `The first ${MAX_ROW_COUNT} are shown.`) : "");
}

// A key is "rack:NAME" or "epoch:NUMBER".
async function loadDetails(key) {
  const load = key.startsWith("rack:") ? loadRack : loadEpoch;
  detailContents.set(key, await load(key.slice(key.indexOf(":") + 1)).catch((error) => createLabel("bad", error.message)));
}

const getDetails = (key) => detailContents.get(key)?.cloneNode(true) ?? createLabel("muted", "Loading…");

function createDaemonCounts(counts) {
  const className = counts.up_count === counts.daemon_count ? "good" : counts.up_count === 0 ? "bad" : "warning";
  return createLabel(className, `${counts.up_count}/${counts.daemon_count} up, ${counts.in_count} in`);
}

function renderSection(selector, response, createContent, isUrgent = false) {
  updateContent(selector, response.error ? [createLabel("bad", response.error.message)] : createContent(response), isUrgent);
}

function describeUpgrade(upgrade) {
  if (upgrade.error) return "unknown";
  if (!upgrade.pending) return "none pending";
  return createLabel("warning", upgrade.can_finalize ? "ready to finalize" : "in progress");
}

const getSeverityClass = (severity) => ({ok: "good", critical: "bad"})[severity] ?? "warning";

function renderSummary(status, upgrade, topology) {
  const entries = [
    ["Health", createLabel(getSeverityClass(status.severity), status.severity)],
    ["Quorum", status.quorum ? createLabel("good", "yes") : createLabel("bad", `not seen by member ${status.member_id}`)],
    ["Leader", status.leader_id ? `member ${status.leader_id}` : createLabel("bad", "unknown")],
    ["Epoch", status.stale ? createLabel("bad", `${status.epoch} (stale)`) : status.epoch],
    ["Daemons", topology.error ? "unknown" : createDaemonCounts(topology)],
    ["Upgrade", describeUpgrade(upgrade)],
  ];
  updateContent("#summary", entries.map(([name, value]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", "", value))), true);
}

function createHealth(status) {
  const rows = status.health.map((item) => [createLabel(getSeverityClass(item.severity), item.code), item.message, item.remedy]);
  return [createTable(["Warning", "Cause", "Remedy"], rows, "No warnings.")];
}

const formatDaemonIds = (ids) => ids.length === 0 ? "" : `${ids.length === 1 ? "daemon" : "daemons"} ${ids.join(", ")}`;

function createPgs({items, emptyText = "None."}) {
  const rows = items.slice(0, MAX_PG_COUNT).map((item) => [
    `${item.pool} ${item.pg}`,
    createLabel(item.state === "inactive" || item.below_min_size ? "bad" : "warning",
      `${item.state}${item.below_min_size ? ", below min_size" : ""}`),
    formatTime(item.since_ms), formatDaemonIds(item.blocked_by), item.reason ?? "", formatDaemonIds(item.complete_daemons),
  ]);
  return [
    createTable(["PG", "State", "Since", "Blocked by", "Cause", "Complete on"], rows, emptyText),
    items.length > MAX_PG_COUNT ? createLabel("muted", `The first ${MAX_PG_COUNT} are shown; run clustermapctl pg list.`) : "",
  ];
}

// The leader answers it, so it is apart from the rest of the page, which must not wait for an election.
async function refreshPgs() {
  if (isFetchingPgs) return;
  isFetchingPgs = true;
  const response = await fetchPgs().catch((error) => ({error}));
  isFetchingPgs = false;
  renderSection("#pgs", response, createPgs, Boolean(response.error));
}

function createPropagation(propagation) {
  const {all_current: isAllCurrent, current_count: currentCount, subscriber_count: count, p50_ms: p50, p99_ms: p99} = propagation;
  const unavailable = ["relay", "agent", "daemon"].map((kind) => [propagation[`unavailable_${kind}_count`], kind])
    .filter(([number]) => number > 0).map(([number, kind]) => `${number} ${kind}${number === 1 ? "" : "s"}`).join(", ");
  // A stale member hears of no other relay.
  const absence = propagation.stale ? ", as far as this member knows" : unavailable && `; unavailable: ${unavailable}`;
  const times = p99 > 0 ? `; an epoch takes ${p50} ms at p50 and ${p99} ms at p99` : "";
  const rows = propagation.slowest.map((item) => [item.kind, item.name,
    createLabel(item.state === "current" ? "good" : "warning", item.state), item.lag_ms > 0 ? `${item.lag_ms} ms` : "unknown"]);
  const summary = createLabel(isAllCurrent ? "good" : "warning", `${currentCount}/${count} subscribers are current${absence}`);
  return [
    createElement("p", "", summary, times),
    createTable(["Slowest", "Name", "State", "Lag"], rows, isAllCurrent ? "Nobody lags." : "No relay names the others."),
  ];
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
  if (epochs.items.length === 0) return [createLabel("muted", `No such epoch. The newest is ${epochs.epoch}.`)];
  newestListedEpoch = epochs.items.at(-1).epoch;
  return epochs.items.reverse().map((epoch) => {
    const count = `, ${epoch.change_count} ${epoch.change_count === 1 ? "change" : "changes"}`;
    return createDetails(`epoch:${epoch.epoch}`, [`Epoch ${epoch.epoch}, `, createHash(epoch.hash), count],
      getDetails(`epoch:${epoch.epoch}`));
  });
}

function createRacks(topology) {
  const countDown = (host) => host.daemon_count - host.up_count;
  if (topology.racks.length === 0) return [createLabel("muted", "No daemons.")];
  return topology.racks.map((rack) => {
    const hostRows = rack.hosts.toSorted((left, right) => countDown(right) - countDown(left))
      .map((host) => [host.name, createDaemonCounts(host)]);
    return createDetails(`rack:${rack.name}`, [`${rack.name}: `, createDaemonCounts(rack)],
      createElement("div", "", createTable(["Host", "Daemons"], hostRows), getDetails(`rack:${rack.name}`)));
  });
}

// The body may be redacted or malformed.
function describeFaultedCommand(fault) {
  try {
    const command = JSON.parse(fault.body).commands[fault.command_index];
    if (command !== undefined) return `Command ${fault.command_index + 1} of the batch: ${JSON.stringify(command)}`;
  } catch {}
  return fault.body;
}

const makeCauseKey = (fault) => JSON.stringify([fault.stage, fault.fault, fault.function, fault.principal]);
const getFaultLimit = () => faultsByCause.size === 0 ? MAX_ROW_COUNT : 50;
const isFaultKnown = (fault) => [...faultsByCause.values()].some(({ids}) => ids.has(fault.id));

// A page has up to the limit of the faults before commit, and as many of those after it.
function hasFaultGap(faults) {
  const refused = faults.items.filter((fault) => fault.status === "refused");
  const rejected = faults.items.filter((fault) => fault.status !== "refused");
  return (refused.length >= getFaultLimit() && !isFaultKnown(refused.at(-1))) ||
    (Boolean(faults.next_cursor) && !isFaultKnown(rejected.at(-1)));
}

function createFaults(faults) {
  hasSkippedFaults ||= hasFaultGap(faults);
  for (const fault of [...faults.items, ...faults.olderItems]) {
    const cause = makeCauseKey(fault);
    const {latest, ids} = faultsByCause.get(cause) ?? {latest: fault, ids: new Set()};
    faultsByCause.set(cause, {latest: fault.timestamp_ms > latest.timestamp_ms ? fault : latest, ids: ids.add(fault.id)});
  }
  const groups = [...faultsByCause.values()].sort((left, right) => right.latest.timestamp_ms - left.latest.timestamp_ms);
  const rows = groups.slice(0, MAX_ROW_COUNT).map(({latest: fault, ids}) => [
    formatTime(fault.timestamp_ms), `${hasSkippedFaults ? "at least " : ""}${ids.size}`, fault.principal, `${fault.fault} at ${fault.stage}`,
    createCode(fault.detail), createCode(describeFaultedCommand(fault)), createCode(`clustermapctl fault export ${fault.id}`),
  ]);
  return [createTable(["Latest", "Count", "Principal", "Fault", "Detail", "Request", "Next step"], rows, "No faults.")];
}

function showError(message, isOutdated = true) {
  if (getElement("#error").textContent !== message) getElement("#error").textContent = message;
  getElement("#error").hidden = !message;
  getElement("main").classList.toggle("outdated", Boolean(message) && isOutdated);
}

function showSignIn(isVisible) {
  getElement("#sign-in").hidden = !isVisible;
  getElement("#sign-out").hidden = getElement("#updated").hidden = getElement("main").hidden = isVisible;
}

function signOut(message) {
  sessionStorage.removeItem(TOKEN_KEY);
  ++refreshCount;
  detailContents.clear();
  faultsByCause.clear();
  hasSkippedFaults = false;
  selectedEpoch = null;
  showSignIn(true);
  showError(message);
}

function renderPage([status, upgrade, topology, propagation, epochs, faults]) {
  if (status.error?.code === "unauthorized") return signOut(status.error.message);
  if (status.error) throw new Error(status.error.message);
  renderSummary(status, upgrade, topology);
  renderSection("#health", status, createHealth, true);
  refreshPgs();
  renderSection("#members", status, createMembers, !status.quorum);
  renderSection("#epochs", epochs, createEpochs);
  getElement("#pause").textContent = selectedEpoch === null ? "Pause" : "Resume";
  renderSection("#propagation", propagation, createPropagation);
  renderSection("#racks", topology, createRacks);
  renderSection("#faults", faults, createFaults);
  updateContent("#updated", [`Member ${status.member_id}, ${formatTime(Date.now())}`], true);
  showSignIn(false);
  showError(status.quorum ? "" : `Member ${status.member_id} has no contact with a majority, so this page may be out of ` +
    "date. The service may be working: open the page on another member.", false);
}

async function refreshPage() {
  clearTimeout(refreshTimer);
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (token === null) return showSignIn(true);
  if (!/^[!-~]+$/.test(token)) {
    return signOut("The token is wrong: it has a character that no token has, such as a curly quote or a space.");
  }
  const count = ++refreshCount;
  const showSilence = (cause) => {
    if (count !== refreshCount) return;
    getElement("#sign-out").hidden = false;
    showError(`This member does not answer${cause}. The service may be working: open the page on another member.`);
  };
  const silenceTimer = setTimeout(showSilence, SILENCE_WARNING_MS, "");
  try {
    const openKeys = [...document.querySelectorAll("#racks > [open]")].map((details) => details.dataset.key);
    const responses = await Promise.all([
      ...["/v1/status", "/v1/upgrade", "/v1/topology", "/v1/propagation"].map(fetchJson), fetchEpochs(),
      fetchFaults(), ...openKeys.map(loadDetails),
    ]);
    if (count === refreshCount) renderPage(responses);
  } catch (error) {
    showSilence(` (${error.message})`);
  }
  clearTimeout(silenceTimer);
  if (count === refreshCount) refreshTimer = setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

function selectEpoch(epoch) {
  selectedEpoch = epoch === null ? null : Math.max(1, epoch);
  document.getSelection().removeAllRanges();
  refreshPage();
}

getElement("#pause").addEventListener("click", () => selectEpoch(selectedEpoch === null ? newestListedEpoch : null));
getElement("#older").addEventListener("click", () => selectEpoch(newestListedEpoch - EPOCH_COUNT));
getElement("#newer").addEventListener("click", () => selectEpoch(newestListedEpoch + EPOCH_COUNT));
getElement("#epoch-form").addEventListener("submit", (event) => {
  event.preventDefault();
  selectEpoch(getElement("#epoch-number").valueAsNumber);
});
getElement("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getElement("#token").value.trim());
  event.target.reset();
  refreshPage();
});
getElement("#sign-out").addEventListener("click", () => signOut(""));
getElement("#racks").addEventListener("toggle", (event) => event.target.open && refreshPage(), true);
// An epoch never changes, and may have left the list by the next refresh.
getElement("#epochs").addEventListener("toggle", async ({target}) => {
  if (!target.open) return detailContents.delete(target.dataset.key);
  await loadDetails(target.dataset.key);
  target.lastChild.replaceChildren(getDetails(target.dataset.key));
}, true);
refreshPage();
