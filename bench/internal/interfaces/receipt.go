package interfaces

import (
	"context"
	"fmt"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/receipt"
)

// requireReceipts makes a result without its certificate's receipt an error. The
// caller's CPU time includes the check of each receipt's signatures.
func requireReceipts(connect connectFunc) connectFunc {
	return func(b *benchmark, ctx context.Context) (verifyFunc, error) {
		checker := receipt.NewChecker(b.clientConfig.TLS.RootCAs)
		verify, err := connect(b, ctx)
		return func(signed *certificate.Certificate) (*certificate.Result, error) {
			result, err := verify(signed)
			if err != nil {
				return nil, err
			}
			if result.Receipt == nil || result.Receipt.Key != signed.Key || result.Receipt.HeadDigest != signed.HeadDigest {
				return nil, fmt.Errorf("%s: result is %+v, expected a receipt for digest %s", signed.Key, result, signed.HeadDigest)
			}
			return result, checker.Check(result.Receipt)
		}, err
	}
}
