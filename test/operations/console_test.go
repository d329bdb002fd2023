package operations

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// runningConsole is a `qcmesh console` that must exit 0 after SIGTERM when the test ends.
type runningConsole struct {
	t   *testing.T
	URL string
}

func startConsole(t *testing.T, meshDirectory string) *runningConsole {
	command := exec.Command(meshtest.GetExecutable(t), "console", "--json", "--directory", meshDirectory)
	var stderr strings.Builder
	command.Stderr = &stderr
	stdout, err := command.StdoutPipe()
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		if err := command.Wait(); err != nil {
			t.Errorf("console: %v\n%s", err, &stderr)
		}
	})
	console := &runningConsole{t: t}
	meshtest.RequireNoError(t, json.NewDecoder(stdout).Decode(console))
	return console
}

// checkValue fails unless the GJSON query gives expected for api/PATH.
func (c *runningConsole) checkValue(path, query, expected string) error {
	response, err := http.Get(c.URL + "api/" + path)
	meshtest.RequireNoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	meshtest.RequireNoError(c.t, err)
	if actual := gjson.GetBytes(body, query).Raw; actual != expected {
		return fmt.Errorf("%s of %s is %s, expected %s: %s", query, path, actual, expected, body)
	}
	return nil
}

func (c *runningConsole) waitForValue(path, query, expected string) {
	c.t.Helper()
	meshtest.WaitUntil(c.t, func() error { return c.checkValue(path, query, expected) })
}

func TestConsoleFollowsTheMeshThroughAnOutageOfGroup0(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 12)
	committee, auditorDirectory, clientDirectory := mesh.RegisterCommittee("eur"), t.TempDir(), t.TempDir()
	mesh.RunCommand(exitSuccess, "identity", "issue", "auditor/console", "--output", filepath.Join(auditorDirectory, "client"))
	mesh.RunCommand(exitSuccess, "identity", "issue", "client/console", "--output", filepath.Join(clientDirectory, "client"))
	console := startConsole(t, auditorDirectory)
	console.waitForValue("committees", "rows.0.[committee,state,attainableWeight]", `["eur","active",11]`)
	console.waitForValue("mesh", "[status.readyCount,total.votes.accept]", "[12,0]")

	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	verifier, _ := mesh.OpenClient()
	meshtest.WaitUntil(t, func() error {
		_, err := verifier.Verify(meshtest.NewContext(t), meshtest.SignFirst(committee, 1))
		meshtest.RequireNoError(t, err)
		return console.checkValue("mesh", "history.#(votes.accept>0).votes.refuse", "0")
	})
	mesh.RequireConflictRefused(committee, 1)
	console.waitForValue("proofs", "rows.#.stored", "[true,true,true]")

	stopped := mesh.ListOwners(0)[:3]
	mesh.KillNodes(stopped...)
	console.waitForValue("mesh", "status.groups.#.health", `["unavailable","healthy"]`)
	console.waitForValue("summary", "[registry.isStale,registry.error,counts.proofCount]", `[true,"group 0 has no ready majority",3]`)
	late := startConsole(t, clientDirectory)
	late.waitForValue("summary", "[registry.isStale,registry.updatedAt,counts.committeeCount]", "[true,1]")

	mesh.StartNodes(stopped...)
	mesh.ApplyUpdate(&registry.Update{RevokedSigners: []string{committee.GetMemberID(0), committee.GetMemberID(1)}})
	for _, running := range []*runningConsole{console, late} {
		running.waitForValue("summary", "[registry.isStale,counts.proofCount,counts.revokedSignerCount,counts.disabledEpochCount]", "[false,3,2,1]")
	}
}

func TestConsoleShowsTheLogThatARestoreHasReplaced(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	mesh.RegisterCommittee("eur")
	rollBack := mesh.BackUpDisks(mesh.ListOwners(0)...)
	mesh.RegisterCommittee("usd")
	console := startConsole(t, mesh.Directory)
	console.waitForValue("committees", "rows.#.state", `["active","active"]`)
	rollBack()
	waitForRecoveryState(t, mesh, "qcmesh restore", mesh.ListOwners(0)...)
	mesh.RunCommand(exitSuccess, "restore")
	console.waitForValue("committees?state=sealed", "rows.#.committee", `["eur","usd"]`)
	console.waitForValue("summary", "registry.isStale", "false")
}

// No call is accepted, so no rate of acceptances may exceed 0. This is expected to fail, because the rates count the three remaining owners' votes.
func TestKnownIssueConsoleShowsAcceptancesDuringAHold(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	committee, console := mesh.RegisterCommittee("eur"), startConsole(t, mesh.Directory)
	verifier, _ := mesh.OpenClient()
	console.waitForValue("mesh", "[status.readyCount,total.votes.accept]", "[6,0]")
	mesh.KillNodes(0, 1, 2)
	var round uint64
	meshtest.WaitUntil(t, func() error {
		round++
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		result, err := verifier.Verify(ctx, meshtest.SignFirst(committee, round))
		if err != nil {
			return err // No owner has answered yet.
		}
		meshtest.RequireEqual(t, "verdict", result.Verdict, certificate.VerdictHold)
		if console.checkValue("mesh", "history.#(votes.accept>0)#", "[]") == nil {
			return errors.New("the console shows no acceptance; remove this known issue from docs/known-issues.md, and invert its test")
		}
		return nil
	})
}
