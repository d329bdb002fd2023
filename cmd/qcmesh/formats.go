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

// evidenceFormat recognizes the files that apiconvert.ReadEvidence reads.
var evidenceFormat = outputfile.Format{Name: "an export of evidence", Recognize: func(path string) error {
	_, err := apiconvert.ReadEvidence(path)
	return err
}}
