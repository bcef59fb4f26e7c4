// Package readset finds the classes of a checker that is an ordinary program. It is a generational search, as in
// concolic testing, whose path conditions come from the system calls of the checker.
//
// A region is a cube: the (cut, state) pairs that have some nodes and lack others. The checker runs on the largest
// pair of a region. Its read set depends on a few nodes, and its verdict holds in the class of all pairs that agree on
// those. If n1 to nk are the nodes that the class needs and the region leaves open, the rest of the region is the k
// disjoint regions "n1 to n(i-1) are in, and ni is out". The search is complete when no region is left.
//
// A program that writes, syncs and renames a file needs three runs at any size. The first sees the new name, whose
// node implies all data. The other two lack the rename, once as a call and once as a micro-operation.
//
// The level of a region is the least number of micro-operations that one of its pairs has lost. Regions run in the order
// of their levels. If the budget cannot cover them, probes come first: they crash at and lose each kind of call, wherever it occurs.
//
// A declaration replaces the dependencies on a file by conditions: formulas that say which of its versions the file has. They divide
// regions as nodes do, and the solver finds the pair of a region that has some. All torn contents then share a class, which
// is an assumption. So only a passing run gets such a class, further pairs of it are tested, and a failing one refutes it.
//
// Runs happen in rounds, whose contents depend only on the results of earlier rounds. Measured times decide only how
// a round is divided into work units.
package readset
