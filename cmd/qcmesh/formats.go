package main

import (
	"github.com/wilhaven/qcmesh/internal/base/outputfile"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
)

// certificateFormat recognizes the files that apiconvert.ReadCertificate reads.
var certificateFormat = outputfile.Format{Name: "a certificate", Recognize: func(path string) error {
	_, err := apiconvert.ReadCertificate(path)
	return err
}}

// evidenceFormat recognizes an export, but not the JSON Lines to which a watch may still append.
var evidenceFormat = outputfile.Format{Name: "an export of evidence", Recognize: func(path string) error {
	_, err := apiconvert.ListMissingEvidence(path, nil)
	return err
}}
