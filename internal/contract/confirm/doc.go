// Package confirm decides whether real servers have a failure of the contract graph.
//
// The solver's model of a failure is a cube: events that have run, changes that have persisted, and changes that are
// lost. The contract graph has no servers, so it does not know that a server's journal forces a lost change when a
// later one persists there. Whether that happens depends on two choices: the order of the steps that the class leaves
// unordered, and the servers of directories and files. The package searches both exhaustively, and ends in one of three
// ways:
//
//   - A choice forces no lost change, and its execution on real servers fails: the failure is confirmed. The crashes
//     that a fix of its cause would remove are excluded, and the search continues with the others.
//   - Every choice forces one, by the guarantees that the target declares: the cube is refuted. A minimal refuted part
//     of it is excluded, and the search continues.
//   - The execution does not fail: the failure is unresolved, and the job cannot pass.
//
// # Example
//
// Rank 0 creates /a/data and marks "saved". Rank 1 creates /b/log and syncs /b. The cube is "saved and not /a/data".
// If a check also needs /b/log, the log's creation forces the data's, provided that it is later and on the same server.
// So either rank 1 runs first, or /a and /b are placed apart. If both creations are in one directory and a barrier
// orders them, no choice remains.
package confirm
