package worker

import (
	"context"
	"crypto/subtle"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
)

// openTable returns the shared table of a unit. Jobs share entries only if their spec is hermetic.
func (w *worker) openTable(grant api.Grant) job.Table {
	table := w.table.OpenPartition(digest.HashBytes(slices.Concat(grant.Spec.Trace[:], grant.Spec.Target[:], []byte(version.Engine))))
	if grant.Spec.IsHermetic() {
		return hermeticTable{table, w.table.OpenPartition(digest.HashBytes(slices.Concat(grant.Spec.Target[:], []byte(version.Engine))))}
	}
	return saltedTable{table, digest.HashBytes([]byte(grant.ID.JobID + grant.Creation))}
}

// hermeticTable has a partition for one trace and one for its build.
type hermeticTable struct{ ofTrace, ofBuild job.Table }

// Exchange implements job.Table.
func (t hermeticTable) Exchange(ctx context.Context, request job.TableRequest) [][]byte {
	if request.IsPerBuild {
		return t.ofBuild.Exchange(ctx, request)
	}
	return t.ofTrace.Exchange(ctx, request)
}

// saltedTable is a view of a table that shares no entry with the views of other salts.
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
