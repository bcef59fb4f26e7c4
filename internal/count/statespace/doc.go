/*
Package statespace counts and lists the crash states of a persistence graph exactly.

A crash state is an order ideal (a down-closed set) of the persist nodes. Counting order ideals is #P-complete, and the
tally also needs the number of them that satisfy none of some formulas. The package treats that as model counting
(#SAT): DPLL search with unit propagation, decomposition into components and component caching. The order is never
turned into clauses. It stays a graph or a bit matrix, so that one assignment decides all that is above or below it.
Before the search, modular decomposition merges the sectors that nothing tells apart, which turns millions of nodes into
thousands.

# Example

A file gets two sectors, a and b. The event sync forces them, and then the rename r and the write w follow it.

	a ─┐        ┌─► r
	   ├─► sync ┤
	b ─┘        └─► w

An event is not part of a state; it only orders what is below it before what is above it. So there are seven states:

	{}  {a}  {b}  {a b}  {a b r}  {a b w}  {a b r w}

The nodes a and b have the same neighbors, so they merge in parallel into a module with 2 × 2 states. So do r and w. The
two modules then merge in series, in which the full lower one and the empty upper one are the same state: 4 + 4 - 1 = 7.

Now let a failure have the guard "r and not w". That is one term, and it tells r from w, so only a and b merge. The search
branches on a pivot, say w:

  - w is in. The order makes the module (a b) full, and the term is false. r is free: 2 states.
  - w is out. The term is reduced to the literal r, so unit propagation puts r out. The module is free: 4 states.

So 6 states pass, and 7 - 6 = 1 fails. In general, with P(k) the number of states that satisfy none of the first k terms,
the total is P(0), and every other count is a difference of two P. The directory testdata holds this case and others.

# Stages

The prefix of a file names its stage.

  - formula: guards become hash-consed formulas. Factoring, absorption and Shannon expansion turn a subformula per sector
    into one cube of sectors, because only sectors that occur in the same cubes can merge.
  - sparse: the graph and the terms become one DAG, whose vertices merge into modules in linear time. Components are
    multiplied, columns and pendants fold, and one that is too large for a bit matrix is split on a vertex.
  - dense: a component becomes the transitive closure of its order, as bit matrices. Terms that are implications become
    edges. The search runs here, and merges elements again as a subproblem shrinks.
  - factor: the alternative to dense for a component with terms; see [Method]. Each chain becomes a variable, and each root or
    edge a decision diagram. The search sums out private variables and bisects shared ones. Or all factors become one diagram.
  - batch: once the [WorkBudget] is exhausted, the open subproblems become variables in equations, and any process can
    continue any range of them.
  - index: unranking. An [Index] follows the recursion of the count to find the state with a given number.

# Glossary

  - node: an event or a persist node of the graph.
  - module: a persist node, or a series or parallel composition of modules. To the rest of the graph it is empty,
    partial or full, and it can be nonempty only if all below it are full.
  - vertex: a module, or an auxiliary vertex that has no value and only carries order, in the sparse form.
  - element: a module in the dense form. Each of its three values has a weight, its number of states.
  - literal: the statement that one node is in or out, or that one element is full or empty.
  - cube: a conjunction of literals.
  - term: a cube and the negations of other terms, its children.
  - root: a term that a counted state must not satisfy; its negation is a generalized clause.
  - column, layer: the chain of writes to one sector, and one write in it. Equal columns are not a module, but they fold into
    one chain with the same count.
  - pendant: a module whose only predecessor is on a path, as the sizes of a file follow its creation in a journal.
  - pivot: the literal that the search branches on, the decision variable of DPLL.
  - separator: a chain whose values split a subproblem into components, taken from a greedy elimination order.
  - turn: the amount of work for which one heuristic selects pivots. Up to six alternate, as in a portfolio solver with restarts.
  - chain: modules of one server, or events of one process, in a total order. Its variable is the length of its prefix in a state.
    It is shared if it has many neighbors, as a server's journal does, and otherwise private, as the sizes of one file are.
  - residual: what remains of a factor once the domains of its variables have narrowed.
  - bucket: the residuals that have one variable.
  - region: the states in which some vertices have given values.
  - deferred count: a subproblem that has a variable in place of its count.
*/
package statespace
