package worker

import (
	"context"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/sharedtable"
	"lakemoor.example/crashcut/internal/job"
)

// openTable returns the shared table of a unit. Jobs share entries only if their spec is hermetic.
func (w *worker) openTable(grant api.Grant) job.Table {
	table := w.table.OpenPartition(digest.HashBytes(slices.Concat(grant.Spec.Trace[:], grant.Spec.Target[:], []byte(version.Engine))))
	if grant.Spec.IsHermetic() {
		return hermeticTable{table, w.table.OpenPartition(digest.HashBytes(slices.Concat(grant.Spec.Target[:], []byte(version.Engine))))}
	}
	return sharedtable.NewSalted(table, digest.HashBytes([]byte(grant.ID.JobID+grant.Creation)))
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
