// Package load plays the developers of a cluster, and records all that they send and receive. It needs
// only a credential, so the cluster may be on this machine or on others.
package load

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/submit"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/test/release"
)

const (
	// retryTimeout outlasts any run, so that only a context ends a call.
	retryTimeout = 24 * time.Hour
	retryDelay   = 500 * time.Millisecond
	// buildLifetime is the time after which the developers use a new build, and so upload new blobs.
	buildLifetime = 10 * time.Second
)

// Config describes a load.
type Config struct {
	Night *Night
	// Authority issues a credential to each developer. If it is nil, they all use Operator.
	Authority      *credentials.Authority
	Operator       *credentials.Credential
	DeveloperCount int
	// ConcurrentJobCount is the number of unfinished jobs that the developers keep up.
	ConcurrentJobCount int
	// ActiveJobLimit is the coordinators' --maximum-active-jobs, or 0 if it is unknown.
	ActiveJobLimit int
	// Retention is the coordinators' --retention, or 0 if it outlasts the run.
	Retention time.Duration
	// HasUpgrade means that the night's crashcut is an earlier release than this program. All developers then
	// submit traces with it until UpgradePrograms, and with the next one after that, instead of this program's client library.
	HasUpgrade bool
	Seed       uint64
	// Directory receives builds, credentials and witnesses.
	Directory string
}

// Load submits a night's workloads in a cycle from Start until Finish. It is safe for concurrent use.
type Load struct {
	*Recorder
	config Config
	// prefix begins the names of this run's developers and jobs.
	prefix    string
	workloads []workload
	// smallest is the first of classWorkloads, which are those of the class engine in order of their time.
	smallest       workload
	classWorkloads []workload
	operator       *developer
	// developers submit the cycle. The others each submit for one purpose.
	developers                       []*developer
	prober, commandUser, interrupter *developer

	ctx                   context.Context
	cancel                context.CancelFunc
	submitters, observers sync.WaitGroup
	serial, cycleIndex    atomic.Int64
	// lastCycleStart is the value of cycleIndex from which every workload must have a job.
	lastCycleStart atomic.Int64
	isFinishing    atomic.Bool

	mutex      sync.Mutex
	clientPath string
	target     []byte
	// builds has the newest build last.
	builds  []build
	clients []*developer
}

// build is a target. Those made from the night's differ from it by a trailer, which has no effect.
type build struct {
	path      string
	hash      digest.Hash
	createdAt time.Time
	// isEarlierRelease means that upgraded nodes reject the build.
	isEarlierRelease bool
}

type developer struct {
	*submit.Connection
	name           string
	credentialPath string
	// batch is empty if the developer's submissions are idempotent only by their request key.
	batch string
}

// Start begins the load. The caller must call Close.
func Start(ctx context.Context, config Config) (l *Load, err error) {
	prefix := fmt.Sprintf("%.8s-", rand.Text())
	l = &Load{Recorder: newRecorder(prefix, config), config: config, prefix: prefix, workloads: slices.Clone(config.Night.workloads)}
	mathrand.New(mathrand.NewPCG(config.Seed, 0)).Shuffle(
		len(l.workloads),
		func(i, j int) { l.workloads[i], l.workloads[j] = l.workloads[j], l.workloads[i] },
	)
	l.classWorkloads = slices.DeleteFunc(slices.Clone(l.workloads), func(w workload) bool { return w.options.Engine != analysis.ClassEngine })
	slices.SortFunc(l.classWorkloads, func(a, b workload) int { return cmp.Compare(a.statistics.CPUSeconds, b.statistics.CPUSeconds) })
	l.smallest, l.clientPath = l.classWorkloads[0], config.Night.GetProgramPath("crashcut")
	if l.target, err = os.ReadFile(config.Night.GetProgramPath("stripefs")); err != nil {
		return nil, err
	}
	if l.operator, err = l.connectDeveloper(config.Operator, "operator"); err != nil {
		return nil, err
	}
	for index := range config.DeveloperCount + 3 {
		d, err := l.createDeveloper(fmt.Sprintf("developer-%d", index))
		if err != nil {
			return nil, err
		}
		if index%2 == 0 {
			d.batch = prefix + "night"
		}
		l.developers = append(l.developers, d)
	}
	others := l.developers[config.DeveloperCount:]
	l.developers, l.prober, l.commandUser, l.interrupter = l.developers[:config.DeveloperCount], others[0], others[1], others[2]
	l.ctx, l.cancel = context.WithCancel(ctx)
	for index := range config.ConcurrentJobCount {
		l.submitters.Go(func() { l.submitCycle(l.developers[index%config.DeveloperCount]) })
	}
	l.submitters.Go(func() { l.submitByCommand(l.commandUser) })
	l.submitters.Go(l.interruptJobs)
	l.observers.Go(func() { l.observeCoordinators(l.operator) })
	return l, nil
}

// Close ends all calls. The history stays readable.
func (l *Load) Close() {
	l.cancel()
	l.submitters.Wait()
	l.observers.Wait()
	for _, d := range l.clients {
		d.Close()
	}
	for _, b := range l.builds {
		_ = os.Remove(b.path) // It is only scratch space.
	}
}

func (l *Load) createDeveloper(name string) (*developer, error) {
	if l.config.Authority == nil {
		return l.connectDeveloper(l.config.Operator, name)
	}
	credential, err := l.config.Authority.Issue(credentials.Developer, l.prefix+name)
	if err != nil {
		return nil, err
	}
	return l.connectDeveloper(credential, name)
}

func (l *Load) connectDeveloper(credential *credentials.Credential, fileName string) (*developer, error) {
	d := &developer{
		name: credential.GetIdentity().Name, credentialPath: filepath.Join(l.config.Directory, l.prefix+fileName+".json"),
		Connection: submit.NewConnection(credential),
	}
	d.RetryTimeout = retryTimeout
	d.WrapTransport(release.WrapTransport)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.clients = append(l.clients, d)
	return d, credential.WriteFile(d.credentialPath)
}

// getBuild returns the build that the developers use now.
func (l *Load) getBuild() (build, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.builds) == 0 || time.Since(l.builds[len(l.builds)-1].createdAt) > buildLifetime {
		if err := l.addBuild(); err != nil {
			return build{}, err
		}
	}
	return l.builds[len(l.builds)-1], nil
}

// StartBuild makes the next submissions upload new blobs.
func (l *Load) StartBuild() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.addBuild()
}

// isBeforeUpgrade reports whether the developers still run the earlier release. It requires l.mutex.
func (l *Load) isBeforeUpgrade() bool {
	return l.config.HasUpgrade && l.clientPath == l.config.Night.GetProgramPath("crashcut")
}

// addBuild requires l.mutex.
func (l *Load) addBuild() error {
	b, err := l.writeBuild(slices.Concat(l.target, []byte(rand.Text())))
	if err == nil {
		b.isEarlierRelease = l.isBeforeUpgrade()
		l.builds = append(l.builds, b)
	}
	return err
}

func (l *Load) writeBuild(content []byte) (build, error) {
	hash := digest.HashBytes(content)
	b := build{path: filepath.Join(l.config.Directory, hash.String()), hash: hash, createdAt: time.Now()}
	return b, os.WriteFile(b.path, content, 0o755)
}

// Sleep waits for duration, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
