package endpoint

import (
	"strings"
	"testing"
)

func TestNormalizeHost(t *testing.T) {
	// An empty expected value means an error.
	for host, expected := range map[string]string{
		"Verifier-1.Example.": "verifier-1.example", "0:0:0:0:0:0:0:1": "::1", "::ffff:10.0.0.1": "10.0.0.1", "FD00::A": "fd00::a",
		"10.0.0.010": "", "10.0.0.256": "", "127.1": "", "0.0.0.0": "", "::": "", "224.0.0.1": "", "fe80::1%eth0": "", "a:7000": "", "": "",
	} {
		if actual, err := NormalizeHost(host); actual != expected || (err != nil) != (expected == "") {
			t.Errorf("host %q gives %q with error %v, expected %q", host, actual, err, expected)
		}
	}
}

func TestValidateList(t *testing.T) {
	if err := ValidateList([]string{"localhost:7000", "[::1]:1", "10.0.0.1:65535"}); err != nil {
		t.Error(err)
	}
	if ValidateList(nil) == nil {
		t.Error("an empty list was accepted")
	}
	for _, text := range []string{"", "a", "a:", ":7000", "a:0", "a:65536", "a:https", "https://a", "https://a:7000", "a:7000/", " a:7000", "a:7000 ", "a:1,b:1", "::1:7000"} {
		if err := ValidateList([]string{"a:1", text}); err == nil || !strings.HasPrefix(err.Error(), "endpoints[1]: ") {
			t.Errorf("endpoint %q gives error %v, expected one about endpoints[1]", text, err)
		}
	}
}
