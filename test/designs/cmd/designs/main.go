// Command designs lists the variants of stripefs, and builds one.
//
//	go run ./test/designs/cmd/designs
//	go run ./test/designs/cmd/designs NAME OUTPUT_FILE
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"

	"lakemoor.example/crashcut/test/designs"
	"lakemoor.example/crashcut/test/mutants"
)

func main() {
	builds := designs.ListFaultBuilds()
	for _, design := range designs.ListDesigns() {
		builds = append(builds, design.ListBuilds()...)
	}
	if len(os.Args) == 1 {
		for _, build := range builds {
			fmt.Printf("%s\t%s\n", build.Name, build.Description)
		}
		return
	}
	log.SetFlags(0)
	index := slices.IndexFunc(builds, func(build mutants.Mutant) bool { return build.Name == os.Args[1] })
	if index < 0 || len(os.Args) != 3 {
		log.Fatal("usage: designs [NAME OUTPUT_FILE]; without arguments, it lists each NAME")
	}
	if err := builds[index].BuildTarget(context.Background(), os.Args[2]); err != nil {
		log.Fatal(err)
	}
}
