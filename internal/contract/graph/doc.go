// Package graph builds a graph that has the crashes of many schedules and placements of a workload at once.
//
// The graph is derived from the client calls of one execution, and has no servers. A call makes changes: to directory
// entries, to a file's size, and to each of its sectors. The only edges are:
//
//   - each rank's program order, and the barriers;
//   - from the beginning of a call to its changes;
//   - from a change to the end of each sync call that covers it in every schedule;
//   - from the creation of a file to the end of its fsync, if the execution shows that the servers force it there;
//   - between the changes to one entry, size or sector;
//   - between the changes to one directory that are ordered in every schedule, if its server has a journal.
//
// An application's check runs on it through [Graph.OpenFileSystem]. A failure there proves nothing, because no real
// execution may have that crash. [Graph.DictateSchedule] returns the schedule that most likely has it.
package graph
