package sharedtable

import (
	"context"
	"crypto/subtle"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
)

// NewSalted returns a view of table that shares no entry with the views of other salts.
func NewSalted(table job.Table, salt digest.Hash) job.Table { return saltedTable{table, salt} }

type saltedTable struct {
	table job.Table
	salt  digest.Hash
}

// Exchange implements job.Table.
func (t saltedTable) Exchange(ctx context.Context, request job.TableRequest) [][]byte {
	request.Keys, request.StoredKeys = t.saltKeys(request.Keys), t.saltKeys(request.StoredKeys)
	return t.table.Exchange(ctx, request)
}

func (t saltedTable) saltKeys(keys []digest.Hash) []digest.Hash {
	salted := make([]digest.Hash, len(keys))
	for index := range keys {
		subtle.XORBytes(salted[index][:], keys[index][:], t.salt[:])
	}
	return salted
}
