// The JSON forms of the views. Go encodes an empty list as null. `npx -p typescript tsc -p jsconfig.json` checks the scripts.

type Child = Node | string | false | null | undefined | Child[];
type Route = Record<string, string>;
type Point = [x: number, y: number];

interface PageConfig { needs_token?: boolean; views?: Record<string, unknown>; title?: string; written_at?: string }

/** render is called with each view that load returns. load returns null if the previous view is still current. */
interface Page<View> { load(signal: AbortSignal): Promise<View | null>; render(view: View): void }

interface Field { label: string; text: string }

interface BatchName { batch: string; developer: string }
interface Batch {
  name: string; developer: string; submitted_at: string; label?: string;
  job_counts: Record<string, number>; verdict_counts?: Record<string, number>; failed_job_count: number; limited_job_count?: number;
}
interface StorageNode { address: string; state: string; blobs: {missing_count: number; error?: string} }
interface WorkerView {
  name: string; address: string; state: string; fault?: string; slot_count: number;
  running: {job_id: string; path: string}[] | null;
  /** In nanoseconds. */
  heartbeat_age: number;
}
interface ClusterView {
  batches: Batch[] | null; coordinators: StorageNode[] | null; storage_nodes?: StorageNode[];
  workers: WorkerView[] | null; lost_workers?: WorkerView[]; job_names?: Record<string, string>;
}

interface Occurrence {
  job_id: string; job_name: string; developer: string; batch: string; target?: string; label?: string;
  submitted_at: string; is_expired?: boolean;
}
interface CauseHistory {
  id: string; layer: string; title: string; first: Occurrence; last: Occurrence; job_count: number; occurrences?: Occurrence[];
}
interface CauseView {
  finding_ids: string[]; cause_id: string; change?: string; is_earlier?: boolean;
  links: {job: string; name: string; finding: string}[] | null;
  id: string; title: string; reason?: string; jobs: string[]; tags: string[]; location: string; history: CauseHistory | null;
}

interface JobRow {
  key: string; id: string; name: string; path?: string; state: string; summary: string; progress: number;
  finding_ids: string[] | null; cause_ids: string[] | null; changes: string[] | null; limits: string[] | null;
}
interface BatchView {
  name: string; developer: string; submitted_at?: string; revision: number; baseline_name: string; labels: string[] | null;
  earlier_batches: BatchName[] | null; causes: CauseView[] | null; jobs: JobRow[] | null;
}

interface OrderingSide { event: number; server?: string }
interface CrashView {
  crash: {cut: number[]; lost: {event: number; count: number}[]; restart?: {scenario: string; crash?: object}};
  orderings: {kind: string; is_content_wrong?: boolean; first: OrderingSide; second: OrderingSide}[] | null;
}
interface FindingView {
  id: string; title: string; location: string; tags: string[]; fields: Field[]; history: CauseHistory | null;
  cause_id: string; timeline_key: string; crashes: CrashView[] | null;
}
interface JobView extends JobRow {
  batch: string; developer: string; submitted_at?: string; replaced_by?: string; fields: Field[] | null; findings: FindingView[] | null;
}
interface SearchView { named_jobs: JobView[] | null; is_finding_id: boolean }

interface TimelineView {
  lanes: string[]; server_count: number; events: number[][] | null; calls: number[][] | null; strings: string[] | null;
}
interface CallDescription { name: string; text: string; source: string }
interface TraceCall extends CallDescription { index?: number; isLeaf?: boolean; begin: number; end: number; parent: number }
interface TraceEvent {
  index: number; position: number; lane: number; time: number; send: number; call: number; microCount: number;
  operation: string; text: string; source: string;
}
/** A side is undefined where it stands for the start or the end of the trace. */
interface Ordering { kind: string; first?: TraceEvent; second?: TraceEvent }
