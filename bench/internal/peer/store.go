package peer

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/wilhaven/qcmesh/certificate"
)

// Packing says how a verifier writes to etcd.
type Packing struct {
	// Size is the maximum number of certificates per transaction.
	Size int
	// Concurrency is the maximum number of open transactions per verifier.
	Concurrency int
}

// store decides keys by put-if-absent: the first digest with a quorum wins.
type store struct{ kv etcdserverpb.KVClient }

func newStore(conn *grpc.ClientConn) *store { return &store{etcdserverpb.NewKVClient(conn)} }

// decideBatch answers all requests with one transaction.
func (s *store) decideBatch(ctx context.Context, batch []*request) error {
	// etcd rejects a transaction that puts one key twice.
	putIndexes := make(map[certificate.Key]int, len(batch))
	puts := make([]*etcdserverpb.TxnRequest, 0, len(batch))
	for _, r := range batch {
		if _, found := putIndexes[r.Key]; !found {
			putIndexes[r.Key] = len(puts)
			puts = append(puts, newPutIfAbsent(r))
		}
	}
	responses, err := s.commitPuts(ctx, puts)
	switch status.Code(err) {
	case codes.OK:
	case codes.ResourceExhausted, codes.Unavailable: // overload
		for _, r := range batch {
			r.sendVerdict(certificate.VerdictHold)
		}
		return nil
	default:
		return fmt.Errorf("etcd transaction of %d puts: %w", len(puts), err)
	}
	for _, r := range batch {
		index := putIndexes[r.Key]
		storedValue := puts[index].Success[0].GetRequestPut().Value
		if !responses[index].Succeeded {
			storedValue = responses[index].Responses[0].GetResponseRange().Kvs[0].Value
		}
		if bytes.HasPrefix(storedValue, r.HeadDigest[:]) {
			r.sendVerdict(certificate.VerdictAccept)
		} else {
			r.sendVerdict(certificate.VerdictRefuse)
		}
	}
	return nil
}

// commitPuts sends a single put as it is, and several as nested transactions.
func (s *store) commitPuts(ctx context.Context, puts []*etcdserverpb.TxnRequest) ([]*etcdserverpb.TxnResponse, error) {
	if len(puts) == 1 {
		response, err := s.kv.Txn(ctx, puts[0])
		return []*etcdserverpb.TxnResponse{response}, err
	}
	packed := &etcdserverpb.TxnRequest{Success: make([]*etcdserverpb.RequestOp, len(puts))}
	for index, put := range puts {
		packed.Success[index] = &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestTxn{RequestTxn: put}}
	}
	response, err := s.kv.Txn(ctx, packed)
	responses := make([]*etcdserverpb.TxnResponse, len(puts))
	for index, nested := range response.GetResponses() {
		responses[index] = nested.GetResponseTxn()
	}
	return responses, err
}

// newPutIfAbsent returns a transaction that stores r.value or reads the earlier value.
func newPutIfAbsent(r *request) *etcdserverpb.TxnRequest {
	key := append(make([]byte, 0, len(r.Committee)+16), r.Committee...)
	key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, r.Epoch), r.Round)
	return &etcdserverpb.TxnRequest{
		Compare: []*etcdserverpb.Compare{{
			Key: key, Target: etcdserverpb.Compare_CREATE, Result: etcdserverpb.Compare_EQUAL,
			TargetUnion: &etcdserverpb.Compare_CreateRevision{CreateRevision: 0},
		}},
		Success: []*etcdserverpb.RequestOp{{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: key, Value: r.value}}}},
		Failure: []*etcdserverpb.RequestOp{{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: &etcdserverpb.RangeRequest{Key: key}}}},
	}
}
