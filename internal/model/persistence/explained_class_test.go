package persistence_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
)

func TestCauseIsAConstrainedNodeThatDecidesTheNode(t *testing.T) {
	type constraint struct {
		node persistence.Node
		isIn bool
	}
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		servers := tracetest.DrawServers(random, 1+int(seed%5), []string{"ext4-ordered", "ext4-journal", "unordered"})
		options := tracetest.Options{Servers: servers, ClientCount: 2, EventCount: 120, HasUnindexedClients: seed%2 == 0}
		graph, err := persistence.Build(tracetest.Generate(random, options))
		if err != nil {
			t.Fatal(err)
		}
		class := graph.NewExplainedClass()
		var constraints []constraint
		var marks []int
		for range 200 {
			if count := random.IntN(40); count < len(marks) {
				class.Undo(marks[count])
				constraints, marks = constraints[:count], marks[:count]
			}
			added, mark := constraint{persistence.Node(random.IntN(graph.GetNodeCount())), random.IntN(3) > 0}, class.GetMark()
			if class.ConstrainNode(added.node, added.isIn) {
				constraints, marks = append(constraints, added), append(marks, mark)
			}
			for node := range persistence.Node(graph.GetNodeCount()) {
				value := class.GetClass().GetValue(node)
				if value == persistence.Undecided {
					continue
				}
				cause := constraint{class.FindCause(node, value), value == persistence.In}
				isOrdered := cause.isIn && graph.Precedes(node, cause.node) || !cause.isIn && graph.Precedes(cause.node, node)
				if !isOrdered || !slices.Contains(constraints, cause) {
					t.Fatalf("seed %d: node %d has the cause %v, with the constraints %v", seed, node, cause, constraints)
				}
			}
		}
	}
}
