// Package graph builds the contract graph: the crashes of all schedules and placements of one class of client calls.
//
// The graph has no servers. A call makes changes, each of which persists atomically: to directory entries, to the size
// of a file, to the data of a sector, and to the tail of a sector. The contract gives these edges:
//
//   - each rank's program order, the barriers, and the edges of the class;
//   - from the beginning of a call to its changes;
//   - from a change to the end of each sync call that covers it;
//   - between the changes to one entry or size;
//   - between the changes to names whose reordering would leave a moved file without any path.
//
// Every other edge comes from a trace.Guarantees, which [VerifyGuarantees] tests on real servers.
//
// An application's check runs on the graph through [Graph.OpenFileSystem]. A pass there holds for real servers. A
// failure proves nothing, because no real execution may have that crash.
package graph
