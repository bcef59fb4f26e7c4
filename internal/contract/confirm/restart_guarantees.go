package confirm

import (
	"slices"

	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/internal/model/changelog"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/instrument"
	"lakemoor.example/crashcut/sdk/trace"
)

// GetServerGuarantees returns what placement declares for the changes of a restart on the servers of recorded.
func GetServerGuarantees(recorded *trace.Trace, placement instrument.Placement) (guarantees secondcrash.ServerGuarantees) {
	kept := recorded.System.Guarantees
	if placement.HasLocalChanges && kept.OrdersDirectory && kept.SyncedRenames != trace.NoRenames &&
		!slices.ContainsFunc(recorded.Servers[:placement.ServerCount], func(server trace.Server) bool { return !persistence.OrdersNames(server.Model) }) {
		guarantees.OrderedServerCount = placement.ServerCount
	}
	if !placement.HasLocalChanges || placement.StorageCount == 0 || !kept.OrdersSector {
		return guarantees
	}
	guarantees.OrdersWrites, guarantees.DiscardsUnsyncedData = true, placement.DiscardsUnsyncedData
	guarantees.DefaultLayout = changelog.Layout{StripeCount: int64(placement.DefaultStripeCount), StripeSize: placement.DefaultStripeSize}
	for _, server := range recorded.Servers[placement.ServerCount:] {
		guarantees.OrdersWrites = guarantees.OrdersWrites && server.Model == "ext4-journal"
		guarantees.DiscardsUnsyncedData = guarantees.DiscardsUnsyncedData && persistence.ExposesStaleData(server.Model)
	}
	return guarantees
}

// verifyServerGuarantees returns GetServerGuarantees without those that the disk calls of the class contradict.
func (x *classIndex) verifyServerGuarantees() secondcrash.ServerGuarantees {
	guarantees := GetServerGuarantees(x.Trace, x.placement)
	if (guarantees.OrdersWrites || guarantees.DiscardsUnsyncedData) && !x.hasDirectWrites() {
		guarantees.OrdersWrites, guarantees.DiscardsUnsyncedData = false, false
	}
	if slices.ContainsFunc(x.Trace.Events, func(event trace.Event) bool {
		return event.Call != trace.None && event.Op == trace.Write && int(event.Process) < x.placement.ServerCount
	}) {
		guarantees.OrderedServerCount = 0
	}
	return guarantees
}

// hasDirectWrites reports whether each write of the class has stored all its data during its call, in ascending order on each server.
func (x *classIndex) hasDirectWrites() bool {
	t, diskEvents := x.Trace, map[int32][]int32{}
	for index := range t.Events {
		if event := &t.Events[index]; event.Call != trace.None && event.Op == trace.Write {
			diskEvents[event.Call] = append(diskEvents[event.Call], int32(index))
		}
	}
	for index := range int32(len(t.Calls)) {
		call := &t.Calls[index]
		if call.Name != "write" || call.Begin == trace.None || call.HasFailed() {
			continue
		}
		length, latestEvents := 0, slices.Repeat([]int32{trace.None}, len(t.Servers))
		for _, piece := range x.graph.ListDiskWrites(index, diskEvents[index]) {
			server := t.Events[piece.Event].Process
			if piece.IsAmbiguous || int(server) < x.placement.ServerCount || piece.Event < latestEvents[server] {
				return false
			}
			length, latestEvents[server] = length+piece.Length, piece.Event
		}
		if length < len(call.Data) {
			return false
		}
	}
	return true
}
