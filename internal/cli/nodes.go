package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/client"
	"lakemoor.example/crashcut/internal/result/render"
)

func newNodesCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "nodes",
		Short: "List the coordinators and workers, drain a worker, or wait until a node may be stopped",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := openCluster(command)
			if err != nil {
				return err
			}
			defer cluster.Close()
			nodes, err := cluster.ListNodes(command.Context())
			if err != nil {
				return err
			}
			if isJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(nodes)
			}
			return printNodes(command.OutOrStdout(), nodes)
		},
	}
	addConfigFlag(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object")
	command.AddCommand(newNodesWaitCommand(),
		newDrainCommand("drain", "Give workers no new units, and wait until their running units have finished", true),
		newDrainCommand("undrain", "Give drained workers units again", false))
	return command
}

func printNodes(output io.Writer, nodes api.NodeList) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "COORDINATOR\tSTATE\tLOG INDEX\tBLOBS\tCLUSTER/MEMBER")
	for _, member := range nodes.Coordinators {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s/%d\n", render.EscapeText(member.Address), member.State, member.LogIndex,
			describeBlobs(member.Blobs), render.EscapeText(nodes.ClusterID), member.MemberID)
	}
	if len(nodes.StorageNodes) > 0 {
		fmt.Fprintln(table, "\nSTORAGE NODE\tSTATE\tBLOBS")
	}
	for _, node := range nodes.StorageNodes {
		fmt.Fprintf(table, "%s\t%s\t%s\n", render.EscapeText(node.Address), node.State, describeBlobs(node.Blobs))
	}
	fmt.Fprintln(table, "\nWORKER\tADDRESS\tSTATE\tRUNNING\tCACHED BLOBS\tENGINE\tTRUSTED\tLAST FAULT")
	for _, worker := range nodes.Workers {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d/%d\t%d\t%s\t%t\t%.300s\n", render.EscapeText(worker.Name), render.EscapeText(worker.Address), worker.State,
			min(len(worker.Running), worker.SlotCount), worker.SlotCount, worker.BlobCount, render.EscapeText(worker.EngineVersion), worker.IsTrusted,
			cmp.Or(render.EscapeText(worker.Fault), "-"))
	}
	if len(nodes.LostWorkers) > 0 {
		fmt.Fprintln(table, "\nLOST WORKER\tADDRESS\tSTATE\tLOST\tUNITS RETRIED")
	}
	for _, worker := range nodes.LostWorkers {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s ago\t%d\n", render.EscapeText(worker.Name), render.EscapeText(worker.Address), worker.State,
			worker.HeartbeatAge.Round(time.Second), len(worker.Running))
	}
	return table.Flush()
}

func describeBlobs(status api.BlobStatus) string { return render.EscapeText(status.String()) }

func newNodesWaitCommand() *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "wait",
		Short: "Wait until any one coordinator or storage node may be stopped or replaced",
		Long: `Wait until every coordinator and storage node is reachable, has the current ledger on its disk and
--minimum-free-bytes free, and has read and verified its share of the blobs. Run it before each step
of a rolling restart or replacement.`,
		Example: "  for host in a b c; do crashcut nodes wait && ssh $host systemctl restart crashcut-coordinator || break; done",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if timeout <= 0 {
				return fmt.Errorf("--timeout is %s; expected a positive duration", timeout)
			}
			cluster, err := openCluster(command)
			if err != nil {
				return err
			}
			defer cluster.Close()
			return waitUntilRedundant(command, cluster.Client, timeout)
		},
	}
	addConfigFlag(command)
	command.Flags().DurationVar(&timeout, "timeout", time.Hour, "exit with status 3 after `DURATION`")
	return command
}

func waitUntilRedundant(command *cobra.Command, coordinators *client.Client, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	printed := map[string]string{}
	nodes, err := coordinators.WaitUntilRedundant(ctx, func(pending []api.StorageNode) {
		for _, node := range pending {
			isAbnormal := node.State == api.NodeCatchingUp || node.State == api.NodeUnreachable
			if condition := string(node.State) + node.Blobs.Error; isAbnormal && printed[node.Address] != condition {
				printed[node.Address] = condition
				fmt.Fprintf(command.ErrOrStderr(), "waiting for %s: %s; blobs: %s\n", render.EscapeText(node.Address), node.State,
					describeBlobs(node.Blobs))
			}
		}
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return withExitStatus(exitIncomplete, fmt.Errorf("not every node was ready within --timeout %s; stop no node", timeout))
	} else if err != nil {
		return err
	}
	for _, node := range nodes.ListBlobNodes() {
		if node.Blobs.LostCount > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "crashcut: warning: blobs of %s: %s\n", render.EscapeText(node.Address), describeBlobs(node.Blobs))
		}
	}
	_, err = fmt.Fprintln(command.OutOrStdout(), describeRedundancy(nodes))
	return err
}

func describeRedundancy(nodes api.NodeList) string {
	if len(nodes.Coordinators) == 1 {
		return "The only coordinator is ready. It may be restarted, but its ledger has no other copy."
	}
	return "Every node holds its share. One coordinator or storage node may now be stopped or replaced."
}

func newDrainCommand(name, description string, isDraining bool) *cobra.Command {
	command := &cobra.Command{
		Use:   name + " WORKER...",
		Short: description,
		Long:  description + ".\nThe setting lasts through restarts. It needs an operator's credential.",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, workerNames []string) error {
			cluster, err := openCluster(command)
			if err != nil {
				return err
			}
			defer cluster.Close()
			for _, workerName := range workerNames {
				if err := cluster.DrainWorker(command.Context(), api.DrainRequest{WorkerName: workerName, IsDraining: isDraining}); err != nil {
					return err
				}
			}
			if isDraining {
				return cluster.WaitUntilDrained(command.Context(), workerNames)
			}
			return nil
		},
	}
	addConfigFlag(command)
	return command
}

func newRevokeCommand() *cobra.Command {
	var serials []string
	command := &cobra.Command{
		Use:   "revoke {NAME... | --serial SERIAL}",
		Short: "Reject the credentials of a name, or one certificate, from now on",
		Long: `Reject all credentials that were issued to NAME in any role, present and future, or the one
certificate with a serial number. A revocation is permanent, and leaves submitted jobs running.
It needs an operator's credential.`,
		Example: "  crashcut cluster revoke alice\n  crashcut cluster revoke --serial 5f3a9c",
		RunE: func(command *cobra.Command, names []string) error {
			var request api.RevokeRequest
			for _, text := range serials {
				serial, isValid := new(big.Int).SetString(text, 16)
				if !isValid {
					return fmt.Errorf("--serial %q is not a hexadecimal number", text)
				}
				request.Keys = append(request.Keys, serial.Text(16))
			}
			for _, name := range names {
				request.Keys = append(request.Keys, api.GetNameKey(name), api.GetNodeNameKey(name))
			}
			if len(request.Keys) == 0 {
				return errors.New("expected a NAME or --serial")
			}
			cluster, err := openCluster(command)
			if err != nil {
				return err
			}
			defer cluster.Close()
			return cluster.RevokeCredentials(command.Context(), request)
		},
	}
	addConfigFlag(command)
	command.Flags().StringSliceVar(&serials, "serial", nil, "the hexadecimal `SERIAL` number that 'cluster issue' printed")
	return command
}
