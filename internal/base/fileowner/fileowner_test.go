package fileowner

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestChooseOwner(t *testing.T) {
	root, service, shared := &owner{rootID, rootID}, &owner{900, 900}, &owner{rootID, 900}
	for name, test := range map[string]struct {
		creatorID                     int
		replaced, directory, expected *owner
	}{
		"root replaces a user's file":            {rootID, service, root, service},
		"root replaces a file that a group uses": {rootID, shared, root, shared},
		"root replaces its own file":             {rootID, root, service, root},
		"root adds to a user's directory":        {rootID, nil, service, service},
		"root adds to its own directory":         {rootID, nil, shared, nil},
		"a user replaces a file":                 {1000, shared, root, &owner{1000, 900}},
		"a user adds to another's directory":     {1000, nil, service, nil},
		"the system has no owners":               {-1, nil, nil, nil},
	} {
		require.Equal(t, name, chooseOwner(test.creatorID, test.replaced, test.directory), test.expected)
	}
}
