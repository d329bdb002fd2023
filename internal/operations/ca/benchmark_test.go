package ca

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"net"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// replaceKey returns template's certificate for key, signed by issuer or, if
// issuer is nil, by key itself.
func replaceKey(template x509.Certificate, key crypto.Signer, issuer *tls.Certificate) *tls.Certificate {
	template.SignatureAlgorithm, template.PublicKey = x509.UnknownSignatureAlgorithm, nil
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: &template, PrivateKey: key}
	}
	der := requireValue(x509.CreateCertificate(rand.Reader, &template, issuer.Leaf, key.Public(), issuer.PrivateKey))
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: requireValue(x509.ParseCertificate(der))}
}

func getCPUMicroseconds(b *testing.B) float64 {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
}

// BenchmarkHandshake reports the CPU time of both ends of a loopback connection
// with mutual TLS, by key type and key exchange.
func BenchmarkHandshake(b *testing.B) {
	listener := requireValue(net.Listen("tcp", testHost+":0"))
	defer listener.Close()
	ca := requireValue(New())
	for keyType, generate := range map[string]func() crypto.Signer{
		"P-256":    func() crypto.Signer { return requireValue(generateKey()) },
		"RSA-2048": func() crypto.Signer { return requireValue(rsa.GenerateKey(rand.Reader, 2048)) },
		"Ed25519": func() crypto.Signer {
			_, key, err := ed25519.GenerateKey(nil)
			return requireValue(key, err)
		},
	} {
		root := replaceKey(*ca.certificate, generate(), nil)
		issue := func(name string) *credentials.Credentials {
			keyPair := replaceKey(*issueCredentials(ca, name).GetLeaf(), generate(), root)
			return requireValue(credentials.NewCredentials(credentials.NewTrust(root.Leaf), keyPair.Leaf, keyPair.PrivateKey))
		}
		for _, exchange := range []tls.CurveID{tls.X25519MLKEM768, tls.X25519} {
			b.Run(keyType+"/"+exchange.String(), func(b *testing.B) {
				server, client := issue("node-0").ServerConfig(), issue("bank-7").ClientConfig()
				client.CurvePreferences = []tls.CurveID{exchange}
				start := getCPUMicroseconds(b)
				for b.Loop() {
					requireValue(runHandshake(listener, server, client))
				}
				b.ReportMetric((getCPUMicroseconds(b)-start)/float64(b.N), "cpu-µs/op")
			})
		}
	}
}
