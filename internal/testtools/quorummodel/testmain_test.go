package quorummodel

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/testlock"
)

func TestMain(m *testing.M) { testlock.Main(m) }
