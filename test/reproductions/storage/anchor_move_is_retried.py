#!/usr/bin/env python3
# A move of the anchor directories fails, because the source is read-only. The operator undoes the setting, and tries again after an acceptance. Needs root.
# Expected (docs/operations.md, "Anchors"): the second move takes the latest journal, so the group decides after `resume`, and keeps the acceptance.
from open.scenario_support import *

OWNERS = range(5)


def set_anchor_directory(mesh, directory):
    for node in OWNERS:
        edit_config(f"{mesh.directory}/nodes/node-{node}/config.json", lambda config: config.update(anchorDirectory=directory))


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    source, target = f"{mesh.directory}/anchors", f"{work_directory}/new-anchors"
    mesh.stop_nodes(OWNERS, signal.SIGTERM)
    subprocess.run(["mount", "--bind", "--read-only", source, source], check=True)
    set_anchor_directory(mesh, target)
    mesh.start_nodes(OWNERS)
    require_condition(lambda: len(mesh.get_exit_statuses()) == len(OWNERS), "the exit of every node after its failed move")
    mesh.stop_nodes(OWNERS)
    subprocess.run(["umount", source], check=True)

    set_anchor_directory(mesh, source)
    mesh.start_until_ready(OWNERS)
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(OWNERS)

    set_anchor_directory(mesh, target)
    mesh.start_nodes(OWNERS)
    require_hold(mesh, OWNERS)
    if (result := mesh.resume_groups(must_succeed=False)).returncode != 0:
        return f"`resume` exits with status {result.returncode}: {result.stderr.strip()}"
    if not mesh.require_verdict(0, sign_certificate("eur", 1, 1, "second", signers[7:]), REFUSE)["possiblyAcceptedDigests"]:
        return "a refusal omits the accepted digest"


run_scenario(run_test)
