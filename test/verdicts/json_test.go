package verdicts

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	maxRequestBytes = 64 << 10
)

type jsonObject = map[string]any

func newHTTPClient(t *testing.T, identityDirectory string) *http.Client {
	transport := &http.Transport{TLSClientConfig: loadTLSConfig(t, identityDirectory)}
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport, Timeout: meshtest.Timeout}
}

// postJSON calls method without a deadline header, and decodes the response or
// the error without the schema.
func (m *testMesh) postJSON(node topology.NodeID, method, body string) (decoded jsonObject) {
	m.t.Helper()
	url := "https://" + m.endpoints[node] + servicePath + method
	response, err := m.http.Post(url, "application/json", strings.NewReader(body))
	meshtest.RequireNoError(m.t, err)
	defer response.Body.Close()
	meshtest.RequireNoError(m.t, json.NewDecoder(response.Body).Decode(&decoded))
	return decoded
}

func (m *testMesh) verifyJSON(body string) (response jsonObject) {
	m.t.Helper()
	meshtest.WaitUntil(m.t, func() error {
		if response = m.postJSON(0, "Verify", body); response["verdict"] == "VERDICT_HOLD" {
			return fmt.Errorf("response is %v", response)
		}
		return nil
	})
	return response
}

func formatRequest(t *testing.T, request *qcmeshv1.VerifyRequest) string {
	var compact bytes.Buffer
	meshtest.RequireNoError(t, json.Compact(&compact, []byte(protojson.Format(request))))
	return compact.String()
}

func TestMalformedRequestsNameTheFieldAndStoreNothing(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	conflict := meshtest.SignConflict(committee, 1)
	valid := formatRequest(t, buildRequest(conflict))
	modify := func(change func(*qcmeshv1.Certificate)) string {
		request := buildRequest(conflict)
		change(request.Certificate)
		return formatRequest(t, request)
	}
	requireRejection := func(body, code, fragment string) {
		if response := mesh.postJSON(2, "Verify", body); response["code"] != code || !strings.Contains(fmt.Sprint(response["message"]), fragment) {
			t.Errorf("response is %v, expected code %s and %q", response, code, fragment)
		}
	}
	for fragment, body := range map[string]string{
		`unknown field "rounds"`:                            strings.Replace(valid, `"round"`, `"rounds"`, 1),
		`unknown field "key"`:                               strings.Replace(valid, `"publicKey"`, `"key"`, 1),
		`unknown field "mesh"`:                              `{"mesh":"local",` + valid[1:],
		`duplicate field "round"`:                           strings.Replace(valid, `"round"`, `"round":"2","round"`, 1),
		`round: "-1"`:                                       strings.Replace(valid, `"round":"1"`, `"round":"-1"`, 1),
		`round: 18446744073709551617`:                       strings.Replace(valid, `"round":"1"`, `"round":18446744073709551617`, 1),
		"hex instead of base64":                             strings.Replace(valid, conflict.HeadDigest.String(), hex.EncodeToString(conflict.HeadDigest[:]), 1),
		"unexpected EOF":                                    valid[:len(valid)-1],
		"certificate is missing":                            "{}",
		"headDigest has 31 bytes, expected 32":              modify(func(c *qcmeshv1.Certificate) { c.HeadDigest = c.HeadDigest[1:] }),
		"signatures[6].publicKey has 0 bytes, expected 32":  modify(func(c *qcmeshv1.Certificate) { c.Signatures[6].PublicKey = nil }),
		"signatures[6].signature has 65 bytes, expected 64": modify(func(c *qcmeshv1.Certificate) { c.Signatures[6].Signature = make([]byte, 65) }),
		"signatures has 0 elements, expected 1 to 64":       modify(func(c *qcmeshv1.Certificate) { c.Signatures = nil }),
		"signatures has 65 elements, expected 1 to 64":      modify(func(c *qcmeshv1.Certificate) { c.Signatures = slices.Repeat(c.Signatures, 10)[:65] }),
		"committee has 0 characters, expected 1 to 128":     modify(func(c *qcmeshv1.Certificate) { c.Committee = "" }),
		"committee has 129 characters, expected 1 to 128":   modify(func(c *qcmeshv1.Certificate) { c.Committee = strings.Repeat("e", 129) }),
		`committee "eur retail" contains ' '`:               modify(func(c *qcmeshv1.Certificate) { c.Committee = "eur retail" }),
	} {
		requireRejection(body, "invalid_argument", fragment)
	}
	requireRejection(fmt.Sprintf("%*s", maxRequestBytes+1, valid), "resource_exhausted", fmt.Sprint(maxRequestBytes))

	meshtest.RequireEqual(t, "record", mesh.postJSON(4, "GetRecord", `{"committee": "eur", "epoch": 1, "round": 1}`), jsonObject{
		"owners":     []any{"node-0", "node-1", "node-2", "node-3", "node-4"},
		"statements": []any{}, "possiblyAcceptedDigests": []any{}, "marks": []any{}, "historyIncomplete": false, "unloggedSigners": []any{},
	})
	// A stored statement would conflict with this request, which is at both limits.
	request := buildRequest(meshtest.SignFirst(committee, 1))
	request.Certificate.Signatures = slices.Repeat(request.Certificate.Signatures, 10)[:64]
	response := mesh.verifyJSON(fmt.Sprintf("%*s", maxRequestBytes, formatRequest(t, request)))
	meshtest.RequireEqual(t, "verdict", response["verdict"], "VERDICT_ACCEPT")
}

func TestJSONResponsesHaveTheDocumentedFields(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	signed := committee.SignRelease(math.MaxUint64, "release", 0, 1)
	signed.Sign(committee.Mesh, committee.Keys[0])
	signed.Sign("other-mesh", committee.Keys[1])
	signed.Sign(committee.Mesh, demo.NewCommittee(committee.Mesh, "usd").Keys[0])
	describeSigner := func(index int, id, status string) jsonObject {
		return jsonObject{"publicKey": signed.Signatures[index].PublicKey.String(), "id": id, "status": "SIGNER_STATUS_" + status, "sharedAncestor": ""}
	}
	expected := jsonObject{
		"verdict": "VERDICT_REFUSE", "reason": "REASON_BELOW_THRESHOLD", "weight": 1.0, "threshold": 7.0,
		"message":                 "Weight 1 is below the threshold of 7 independent signers.",
		"possiblyAcceptedDigests": []any{}, "historyIncomplete": false, "retryAfterMs": 0.0,
		"signers": []any{
			describeSigner(0, "eur/signer-00", "COUNTED"), describeSigner(1, "eur/signer-00", "DUPLICATE"),
			describeSigner(2, "eur/signer-01", "INVALID_SIGNATURE"), describeSigner(3, "", "NOT_MEMBER"),
		},
	}
	body := formatRequest(t, buildRequest(signed))
	meshtest.RequireEqual(t, "response", mesh.verifyJSON(body), expected)
	numericBody := strings.Replace(body, `"18446744073709551615"`, "18446744073709551615", 1)
	meshtest.RequireEqual(t, "response to a numeric round", mesh.verifyJSON(numericBody), expected)

	// Signatures that count zero do not invalidate the others.
	signed.Signatures = append(signed.Signatures, committee.SignRelease(math.MaxUint64, "release", 1, 7).Signatures...)
	mesh.requireDecision(1, signed, certificate.ReasonQuorumMet, 7)

	status := mesh.postJSON(3, "GetStatus", "{}")
	if status["nodeId"] != "node-3" || status["ready"] != true || status["waitingFor"] != "" || status["checkpoint"] == nil {
		t.Errorf("status is %v, expected node-3, ready, with a checkpoint", status)
	}
	response := mesh.postJSON(0, "GetTopology", "{}")
	meshtest.RequireEqual[any](t, "placements", response["placements"], []any{jsonObject{"committee": "eur", "epoch": "1", "groups": []any{0.0}}})
}

func TestUnknownCommitteeHoldsAndStoresNothing(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 10)
	committee := demo.NewCommittee("local", "eur")
	for _, node := range []topology.NodeID{0, 9} {
		mesh.waitForHold(node, meshtest.SignConflict(committee, 1), certificate.ReasonUnknownCommittee)
	}
	meshtest.RequireEqual(t, "code", mesh.postJSON(9, "GetRecord", `{"committee": "eur", "epoch": 1}`)["code"], "not_found")
	mesh.ApplyUpdate(committee.BuildUpdate())
	mesh.requireDecision(9, meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet, 7)
	committee.Epoch++
	mesh.waitForHold(9, meshtest.SignFirst(committee, 1), certificate.ReasonUnknownCommittee)
}

// requireNoMajority checks the answer to a request without a deadline. Package isolation, which runs alone, checks its latency.
func (m *testMesh) requireNoMajority(node topology.NodeID, signed *certificate.Certificate) {
	m.t.Helper()
	response := m.postJSON(node, "Verify", formatRequest(m.t, buildRequest(signed)))
	if response["verdict"] != "VERDICT_HOLD" || response["reason"] != "REASON_NO_MAJORITY" {
		m.t.Fatalf("response of %s is %v, expected REASON_NO_MAJORITY", node, response)
	}
}
