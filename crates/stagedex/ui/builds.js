// The builds of the selected table.

import {
  formatCount, formatDuration, formatTime, getElement, showError, updateChildren,
} from "./dom.js";
import { renderTimeline } from "./timeline.js";

// Null follows the newest running or staged build or, without one, the newest build.
let selectedBuildId = null;
// The running build that was followed last, and the newest build at that time. Its outcome stays in
// view until a further build is submitted.
let followed = null;

export function selectBuild(buildId) {
  [selectedBuildId, followed] = [buildId, null];
}

function followBuild(builds) {
  const [running, newest] = [listRunningBuilds(builds).at(-1), builds.at(-1)];
  if (running) followed = { buildId: running.build_id, newestId: newest.build_id };
  const isCurrent = followed && followed.newestId === newest?.build_id;
  return (isCurrent && builds.find(({ build_id }) => build_id === followed.buildId)) || newest;
}

function listRunningBuilds(builds) {
  return builds.filter(({ state }) => state === "running" || state === "staged");
}

function renderBuild(builds, build, timeline) {
  const options = builds.map(({ build_id, state, submission_time_ms }) => {
    const time = submission_time_ms && formatTime(new Date(submission_time_ms).toISOString());
    return new Option([time, state, build_id].filter(Boolean).join(" · "), build_id);
  });
  updateChildren("builds", new Option("Newest, running first", ""), ...options.reverse());
  const value = build?.build_id === selectedBuildId ? selectedBuildId : "";
  Object.assign(getElement("builds"), { hidden: !build, value });
  getElement("build-state").className = build?.state ?? "";
  updateChildren("build-state", build?.state ?? "");
  const summary = build && [
    build.build_id,
    `version ${build.base_version}${build.committed_version ? ` → ${build.committed_version}` : ""}`,
    // A build without stages has no record of its progress.
    ...(build.stages.length ? [formatCount(build.attempt_count, "attempt")] : []),
    ...(timeline ? [formatDuration(timeline.elapsed_ms)] : []),
    ...(build.state === "staged"
      ? [`waiting to be published since ${formatTime(new Date(build.staging_time_ms).toISOString())}`]
      : []),
    ...(build.wait_reason ? [`waiting: ${build.wait_reason}`] : []),
  ];
  updateChildren("build-summary", summary?.join(" · ") ?? "None");
  const otherCount = listRunningBuilds(builds).filter((other) => other !== build).length;
  updateChildren("other-builds", otherCount ? formatCount(otherCount, "other running build") : "");
  showError("build-error", build?.error);
  renderTimeline(build?.stages ?? [], timeline, build?.attempt_count);
}

// Without `cause`, the builds have not been read yet.
export function renderUnknownBuilds(cause) {
  renderBuild([], undefined, null);
  updateChildren("build-summary", cause ? "Unknown" : "Loading…");
  showError("build-error", cause);
}

export async function refreshBuilds(request, tableName) {
  const path = ["tables", tableName, "builds"];
  const { builds } = await request(...path);
  const selectedBuild = builds.find(({ build_id }) => build_id === selectedBuildId);
  const build = selectedBuild ?? followBuild(builds);
  const timeline = build && (await request(...path, build.build_id, "timeline"));
  renderBuild(builds, build, timeline?.attempts.length ? timeline : null);
}
