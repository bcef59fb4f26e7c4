// Saves one step whose size in MiB is the argument.
package main

import (
	"log"
	"os"
	"strconv"

	"lakemoor.example/crashcut/checkpoint"
	"lakemoor.example/crashcut/stripefs"
)

func main() {
	mebibyteCount, _ := strconv.Atoi(os.Args[1])
	session, err := stripefs.Connect()
	if err != nil {
		log.Fatal(err)
	}
	data := make([]byte, mebibyteCount<<20)
	if err := checkpoint.Save(session, data, checkpoint.Options{Directory: "/run", Step: 1, Layout: checkpoint.FilePerRank, Keep: 1}); err != nil {
		log.Fatal(err)
	}
	if _, restored, err := checkpoint.Restore(session.GetClient(), "/run", 0); err != nil || len(restored) != len(data) {
		log.Fatalf("Restore returned %d bytes and %v, expected %d bytes", len(restored), err, len(data))
	}
}
