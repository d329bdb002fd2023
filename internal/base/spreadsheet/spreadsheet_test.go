package spreadsheet

import "testing"

func TestFormatTextPrefixesOnlyWhatWouldBeConverted(t *testing.T) {
	for prefix, texts := range map[string][]string{
		"'": {"=1+1", "+A1/B2=", "-1-1", "@SUM(A1)", "\t=1", "\r=1", " =1", "'quoted", "007", "1e5", ".5", "1-2", "1/2", "12:30", "3pm", "MARCH1", "1-sep", "TRUE"},
		"":  {"", "eur", "bank-04/signer-1", "4xA/9Sx2ngFy=", "/9Sx2ngFy=", "market", "march", "7-eleven", "true-north"},
	} {
		for _, text := range texts {
			if actual := FormatText(text); actual != prefix+text {
				t.Errorf("FormatText(%q) is %q, expected %q", text, actual, prefix+text)
			}
		}
	}
}

func TestFormatIntegerKeepsEveryDigit(t *testing.T) {
	for value, expected := range map[uint64]string{0: "0", 999999999999999: "999999999999999", 1<<64 - 1: "'18446744073709551615"} {
		if actual := FormatInteger(value); actual != expected {
			t.Errorf("FormatInteger(%d) is %q, expected %q", value, actual, expected)
		}
	}
}
