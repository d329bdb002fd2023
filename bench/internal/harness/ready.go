package harness

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

const readinessTimeout, readinessInterval = time.Minute, 20 * time.Millisecond

// WaitUntilReady returns once every node of the mesh is ready.
func WaitUntilReady(ctx context.Context, meshDirectory string) error {
	mesh, err := meshdirectory.LoadMesh(meshDirectory)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	client := &http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	for _, node := range mesh.AddressBook.Nodes {
		for url := "http://" + node.Metrics + "/readyz"; !isReady(client, url); time.Sleep(readinessInterval) {
			if ctx.Err() != nil {
				return fmt.Errorf("wait for %s: %w", url, context.Cause(ctx))
			}
		}
	}
	return nil
}

func isReady(client *http.Client, url string) bool {
	response, err := client.Get(url)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}
