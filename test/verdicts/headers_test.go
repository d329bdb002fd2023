package verdicts

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestHeadersAreLimitedTo16KiB(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 5)
	for byteCount, expected := range map[int]int{16<<10 - 500: http.StatusOK, 16 << 10: http.StatusRequestHeaderFieldsTooLarge} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+mesh.endpoints[0]+servicePath+"GetStatus", strings.NewReader("{}"))
		meshtest.RequireNoError(t, err)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Padding": {strings.Repeat("a", byteCount)}}
		response, err := mesh.http.Do(request)
		meshtest.RequireNoError(t, err)
		meshtest.RequireNoError(t, response.Body.Close())
		meshtest.RequireEqual(t, fmt.Sprintf("status with a header of %d bytes", byteCount), response.StatusCode, expected)
	}
}
