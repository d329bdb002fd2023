package release

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// formatLateParent returns the lines that make two members of committee "eur" count once.
func formatLateParent(firstMemberIndex int) string {
	return fmt.Sprintf(`{"lineage": {"id": "eur/signer-%02d", "parents": ["eur/signer-%02d"]}}`+"\n", firstMemberIndex, firstMemberIndex+1)
}

func TestApplyShowsLostWeightAndAsksOnATerminal(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	mesh.RegisterCommittee("eur")
	mesh.RegisterCommittee("usd")
	const seal = `{"seal": {"committee": "usd", "epoch": 1, "throughRound": 5}}` + "\n"
	path := meshtest.WriteFile(t, "registry.jsonl", formatLateParent(0)+seal)
	requireWeight := func(expected int) {
		t.Helper()
		mesh.RunCommand(0, "committee").RequireText(fmt.Sprintf("eur 1 11 %d 7 active", expected))
	}
	mesh.RunCommand(0, "registry", "apply", "--dry-run", path).
		RequireText(`eur 1 11 11 10 7 2 share the ancestor "eur/signer-01"`, `Would seal committee "usd" epoch 1 through round 5`, "1 committee epochs would lose weight")
	var result struct{ Changes registryfile.Effects }
	mesh.RunCommand(0, "registry", "apply", "--dry-run", "--json", path).DecodeJSON(&result)
	meshtest.RequireEqual(t, "attainableWeightBefore", *result.Changes.Committees[0].WeightBefore, 11)
	mesh.RunCommand(exitError, "registry", "apply", "--dry-run", meshtest.WriteFile(t, "typo.jsonl", formatLateParent(10))).RequireText("typo.jsonl:1", "not declared")
	requireWeight(11)

	apply := fmt.Sprintf("%s --directory %s registry apply ", mesh.Executable, mesh.Directory)
	writeLateParent := func(index int) string { return meshtest.WriteFile(t, "registry.jsonl", formatLateParent(index)) }
	for _, step := range []struct {
		commandLine, input             string
		isAsked                        bool
		expectedStatus, expectedWeight int
	}{
		{apply + path, "\n", true, exitError, 11},
		{apply + "- < " + path, "no\n", true, exitError, 11},
		{apply + path, "y\n", true, 0, 10},
		{apply + path, "", false, 0, 10},
		{apply + "--yes " + writeLateParent(2), "", false, 0, 9},
		{apply + writeLateParent(4) + " < /dev/null", "", false, 0, 8},
	} {
		// script runs the command on a pseudo-terminal.
		require.Program(t, "script")
		command := exec.CommandContext(meshtest.NewContext(t), "script", "--quiet", "--return", "--command", step.commandLine, "/dev/null")
		command.Stdin = strings.NewReader(step.input)
		output, _ := command.CombinedOutput()
		if status, isAsked := command.ProcessState.ExitCode(), strings.Contains(string(output), "[y/N]"); status != step.expectedStatus || isAsked != step.isAsked {
			t.Fatalf("%+v: exit status is %d and isAsked is %t:\n%s", step, status, isAsked, output)
		}
		requireWeight(step.expectedWeight)
	}
	mesh.RunCommand(0, "registry", "apply", writeLateParent(6)).RequireText(`Committee "eur" epoch 1 loses weight: it has attainable weight 8, and will have weight 7`, "Stored: 1 lineage")

	mesh.RunCommand(exitError, "registry", "apply", writeLateParent(8)).RequireText(`leaves committee "eur" epoch 1 with weight 6`, "needs --yes")
	prunePath := meshtest.WriteFile(t, "prune.jsonl", `{"seal": {"committee": "eur", "epoch": 1}}`+"\n"+`{"prune": {"committee": "eur", "epoch": 1}}`)
	mesh.RunCommand(0, "registry", "apply", "--dry-run", prunePath).RequireText(`prunes all of committee "eur" epoch 1`)
	mesh.RunCommand(exitError, "registry", "apply", prunePath).RequireText(`prunes all of committee "eur" epoch 1`, "needs --yes")
	requireWeight(7)
	mesh.RunCommand(0, "registry", "apply", "--yes", prunePath)
	mesh.RunCommand(0, "committee").RequireText("eur 1 11 7 7 sealed")
}
