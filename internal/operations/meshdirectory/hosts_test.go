package meshdirectory

import (
	"slices"
	"strings"
	"testing"
)

func TestParseHostsRejectsASecondSpelling(t *testing.T) {
	for content, expected := range map[string]string{
		"a east\nb East":             `hosts:2: site "East" differs only in case or punctuation from site "east"`,
		"a east-1\nb west\nc east_1": `hosts:3: site "east_1" differs`,
		"a.example\nA.example.":      `hosts:2: host "A.example." is already on line 1`,
		"fd00::1\nFD00:0::01":        `hosts:2: host "FD00:0::01" is already on line 1`,
		"127.0.0.1\nlocalhost":       `hosts:2: host "localhost" is already on line 1`,
		"a\r\nb\rA":                  `hosts:3: host "A" is already on line 1`,
		"10.0.0.010":                 `hosts:1: host "10.0.0.010" is invalid`,
		"0.0.0.0":                    `hosts:1: host "0.0.0.0" is invalid`,
		"Host Site\na east":          "hosts:1: line is a column header",
	} {
		if _, err := parseHosts("hosts", content); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("content %q gives error %v, expected %s", content, err, expected)
		}
	}
}

func TestNewHostsUseTheSpellingOfTheAddressBook(t *testing.T) {
	known := []Host{{"Alpha.example", "east"}}
	actual, err := resolveNewHosts([]Host{{"alpha.EXAMPLE.", ""}, {"Beta", "east"}}, known)
	if expected := []Host{known[0], {"beta", "east"}}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("hosts are %v with error %v, expected %v", actual, err, expected)
	}
	for _, host := range []Host{{"beta", "EAST"}, {"alpha.example", "west"}} {
		if _, err := resolveNewHosts([]Host{host}, known); err == nil {
			t.Errorf("host %v was accepted beside %v", host, known)
		}
	}
}
