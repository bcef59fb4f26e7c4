// Package stripefs is a small parallel file system with 2 metadata servers and 10 storage servers.
//
// A directory lives on one metadata server, as a local directory with one empty file per entry. A
// file's size lives on the metadata server of the directory that it was created in, and its data is
// striped over one chunk file per storage server. Servers handle one request at a time and never
// call each other: the Client drives every operation that spans servers.
//
// Local objects are created on first use, and a missing one means "empty". So an entry never has to
// be ordered after the objects that it refers to. docs/stripefs.md lists the syncs of each operation.
//
// StartRestartableServer wraps a server in the protocol by which a job outlives the restart of one. activation.go describes it.
package stripefs
