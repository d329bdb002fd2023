package apiconvert

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	strictjson "github.com/go-json-experiment/json"
	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/textfile"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// ReadCertificate reads a Certificate, a VerifyRequest that contains one, or a line of a retention export.
func ReadCertificate(path string) (*certificate.Certificate, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	return document{path, content}.parseCertificate()
}

// ReadEvidence reads files that each hold a ListEvidenceResponse, a single Evidence,
// or JSON Lines of them. It verifies no signature.
func ReadEvidence(paths ...string) ([]*certificate.Evidence, error) {
	var all []*certificate.Evidence
	for _, path := range paths {
		content, err := textfile.Read(path)
		if err != nil {
			return nil, err
		}
		proofs, err := document{path, content}.parseEvidence()
		if err != nil {
			return nil, err
		}
		all = append(all, proofs...)
	}
	return all, nil
}

type document struct {
	path    string
	content []byte
}

// exportLine has the fields of a line of a retention export. With an unknown or a repeated one, the
// caller's own JSON reader could see another certificate than the one that is verified or signed.
type exportLine struct {
	Committee  any `json:"committee"`
	Epoch      any `json:"epoch"`
	Round      any `json:"round"`
	HeadDigest any `json:"headDigest"`
	PublicKeys any `json:"publicKeys"`
	Signatures any `json:"signatures"`
	Time       any `json:"time"`
	Client     any `json:"client"`
}

func (d document) parseCertificate() (*certificate.Certificate, error) {
	if gjson.GetBytes(d.content, "publicKeys").Exists() && json.Valid(d.content) {
		if !gjson.GetBytes(d.content, "signatures").Exists() {
			return nil, fmt.Errorf("%s is a line of an export without signatures, as earlier releases wrote it", d.path)
		}
		if err := strictjson.Unmarshal(d.content, new(exportLine), strictjson.RejectUnknownMembers(true)); err != nil {
			return nil, fmt.Errorf("%s has \"publicKeys\", but is no line of an export: %w", d.path, err)
		}
		d.content = []byte(gjson.GetBytes(d.content, "{committee,epoch,round,headDigest,signatures}").Raw)
	}
	request := &qcmeshv1.VerifyRequest{Certificate: &qcmeshv1.Certificate{}}
	message, prefix := proto.Message(request.Certificate), ""
	if gjson.GetBytes(d.content, "certificate").Exists() {
		message, prefix = request, "certificate."
	}
	if err := d.unmarshal(message); err != nil {
		return nil, err
	}
	parsed, err := CertificateFromProto(request.Certificate)
	if err != nil {
		return nil, d.locateFieldError(prefix, err)
	}
	return parsed, nil
}

func (d document) parseEvidence() ([]*certificate.Evidence, error) {
	firstLine, _, _ := bytes.Cut(bytes.TrimSpace(d.content), []byte("\n"))
	if !json.Valid(firstLine) {
		_, proofs, err := d.parseEvidenceMessages()
		return proofs, err
	}
	var all []*certificate.Evidence
	for index, line := range bytes.Split(d.content, []byte("\n")) {
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		_, proofs, err := document{d.path, line}.parseEvidenceMessages()
		if err != nil { // The padding gives the error its line number.
			_, _, err = document{d.path, append(bytes.Repeat([]byte("\n"), index), line...)}.parseEvidenceMessages()
			return nil, err
		}
		all = append(all, proofs...)
	}
	return all, nil
}

// parseEvidenceMessages also returns each proof as the file has it.
func (d document) parseEvidenceMessages() ([]*qcmeshv1.Evidence, []*certificate.Evidence, error) {
	list := &qcmeshv1.ListEvidenceResponse{Evidence: []*qcmeshv1.Evidence{{}}}
	message, isList := proto.Message(list.Evidence[0]), gjson.GetBytes(d.content, "evidence").Exists()
	if isList {
		message = list
	}
	err := d.unmarshal(message)
	if err != nil {
		return nil, nil, err
	}
	proofs := make([]*certificate.Evidence, len(list.Evidence))
	for index, element := range list.Evidence {
		prefix := ""
		if isList {
			prefix = fmt.Sprintf("evidence[%d].", index)
		}
		proofs[index], err = EvidenceFromProto(element)
		if err != nil {
			return nil, nil, d.locateFieldError(prefix, err)
		}
	}
	return list.Evidence, proofs, nil
}

// positionPattern matches a protojson error, which has no structured position.
var positionPattern = regexp.MustCompile(`(?s)^proto:.(.*?) ?\(line (\d+):\d+\):? ?(.*)$`)

func (d document) unmarshal(message proto.Message) error {
	trimmed := bytes.TrimRight(d.content, " \t\r\n")
	if len(trimmed) == 0 {
		return fmt.Errorf("%s:1: file is empty, expected a JSON object", d.path)
	}
	if index := bytes.IndexByte(d.content, 0); index >= 0 {
		return fmt.Errorf("%s:%d: file has a NUL byte, expected JSON in UTF-8, or in UTF-16 with a byte order mark", d.path, d.getLineNumber(index))
	}
	err := protojson.Unmarshal(d.content, message)
	if err == nil {
		return nil
	}
	var hint string
	if !json.Valid(d.content) {
		hint = "; expected one JSON object, without comments, trailing commas or code fences"
	}
	if match := positionPattern.FindStringSubmatch(err.Error()); match != nil {
		return fmt.Errorf("%s:%s: %.300s%s", d.path, match[2], strings.TrimPrefix(match[1]+": "+match[3], ": "), hint)
	}
	return fmt.Errorf("%s:%d: %w%s", d.path, d.getLineNumber(len(trimmed)), err, hint)
}

// locateFieldError adds a position to err, whose message starts with the path of
// a field under prefix. A missing field gets the line of its enclosing object.
func (d document) locateFieldError(prefix string, err error) error {
	field, _, _ := strings.Cut(prefix+err.Error(), " ")
	elements := strings.FieldsFunc(field, func(character rune) bool { return strings.ContainsRune(".[]", character) })
	offset := bytes.IndexByte(d.content, '{')
	for length := range len(elements) {
		if value := gjson.GetBytes(d.content, strings.Join(elements[:length+1], ".")); value.Exists() {
			offset = value.Index
		}
	}
	return fmt.Errorf("%s:%d: %s%w", d.path, d.getLineNumber(offset), prefix, err)
}

func (d document) getLineNumber(offset int) int {
	return 1 + bytes.Count(d.content[:offset], []byte("\n"))
}
