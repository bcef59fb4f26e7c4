// Command crashcut finds the crash states of a parallel file system that leave files broken.
package main

import (
	"context"
	"log"
	"os"
	"os/signal"
	"syscall"

	"lakemoor.example/crashcut/internal/cli"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/job/scripttarget"
)

func main() {
	if len(os.Args) == 2 && os.Args[1] == protocol.Subcommand {
		if err := scripttarget.Serve(); err != nil {
			log.Fatal(err)
		}
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second interrupt has its default effect. A second SIGTERM has none, because Slurm repeats it.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Execute(ctx, os.Args[1:], os.Stdout, os.Stderr))
}
