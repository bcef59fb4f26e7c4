// The model behind a timeline: the rows of timeline.go, and one finding's crash applied to them.

const NONE = -1;

class Trace {
  /** @param {TimelineView} data */
  constructor(data) {
    const strings = data.strings ?? [];
    this.lanes = data.lanes;
    this.serverCount = data.server_count;
    /** @type {TraceCall[]} */
    this.calls = (data.calls ?? []).map(([begin, end, parent, name, text, source]) =>
      ({begin, end, parent, name: strings[name], text: strings[text], source: strings[source]}));
    this.eventsByLane = this.lanes.map(() => /** @type {TraceEvent[]} */ ([]));
    this.callsByLane = this.lanes.map(() => /** @type {TraceCall[]} */ ([]));
    /** @type {TraceEvent[]} */
    this.events = [];
    this.duration = 1;
    for (const [lane, operation, send, call, microCount, text, source] of data.events ?? []) {
      const laneEvents = this.eventsByLane[lane];
      // An event's time is the length of the longest chain that happens before it.
      const time = 1 + Math.max(laneEvents.at(-1)?.time ?? 0, send === NONE ? 0 : this.events[send].time);
      const event = {
        index: this.events.length, position: laneEvents.length, lane, time, send, call, microCount,
        operation: strings[operation], text: strings[text], source: strings[source],
      };
      laneEvents.push(event);
      this.events.push(event);
      this.duration = Math.max(this.duration, time + 1);
    }
    const parents = new Set(this.calls.map(call => call.parent));
    this.calls.forEach((call, index) => {
      call.index = index;
      call.isLeaf = !parents.has(index);
      if (call.begin !== NONE && call.end !== NONE) this.callsByLane[this.events[call.begin].lane].push(call);
    });
  }

  /** @param {CallDescription} call */
  describeCall(call) {
    return [call.name, call.text, call.source && `(${call.source})`].filter(Boolean).join(' ');
  }
}

class Crash {
  /** @param {Trace} trace @param {CrashView} view */
  constructor(trace, view) {
    this.trace = trace;
    this.cut = view.crash.cut;
    /** @type {Map<number, number>} */
    this.lostCounts = new Map();
    for (const range of view.crash.lost) {
      this.lostCounts.set(range.event, (this.lostCounts.get(range.event) ?? 0) + range.count);
    }
    this.orderings = (view.orderings ?? []).map(ordering =>
      ({kind: getOrderingKind(ordering, view), first: trace.events[ordering.first.event], second: trace.events[ordering.second.event]}));
    this.sides = this.orderings.flatMap(ordering => [ordering.first, ordering.second]).filter(Boolean);
    this.sideCalls = new Set(this.sides.map(event => event.call).filter(call => call !== NONE));
  }

  /** @param {TraceEvent} event */
  isExecuted(event) {
    return event.position < this.cut[event.lane];
  }

  // getState returns 'pending' for an event after the cut, and 'executed' for one that writes nothing.
  /** @param {TraceEvent} event */
  getState(event) {
    const lostCount = this.lostCounts.get(event.index) ?? 0;
    if (!this.isExecuted(event)) return 'pending';
    if (event.microCount === 0) return 'executed';
    if (lostCount === 0) return 'persisted';
    return lostCount === event.microCount ? 'lost' : 'torn';
  }

  /** @param {TraceEvent} event */
  describeState(event) {
    const state = this.getState(event);
    if (state === 'torn') return `torn: ${this.lostCounts.get(event.index)} of ${event.microCount} micro-operations lost`;
    return state === 'pending' ? 'not executed before the crash' : state;
  }

  // getInvolvedLanes returns the lanes of the orderings and of the ranks whose calls caused them.
  getInvolvedLanes() {
    const {calls, events} = this.trace;
    const lanes = new Set(this.sides.map(event => event.lane));
    for (const call of this.sideCalls) {
      if (calls[call].begin !== NONE) lanes.add(events[calls[call].begin].lane);
    }
    return lanes;
  }

  // getFocus returns the range of times that holds the first ordering and its client calls.
  /** @returns {[start: number, end: number]} */
  getFocus() {
    const {calls, events, duration} = this.trace;
    const times = [this.orderings[0]?.first, this.orderings[0]?.second].filter(Boolean).flatMap(event => {
      const call = calls[event.call];
      return [event, events[call?.begin], events[call?.end]].filter(Boolean).map(related => related.time);
    });
    if (times.length === 0) return [0, duration];
    const start = Math.min(...times), end = Math.max(...times);
    const margin = Math.max(12, (end - start) * 0.2);
    return [Math.max(0, start - margin), Math.min(duration, end + margin)];
  }

  listLostEvents() {
    return [...this.lostCounts.keys()].sort((a, b) => a - b).map(index => this.trace.events[index]);
  }
}

/**
 * Returns the kind of ordering, or 'content' or 'race' where the text of the cause says that nothing is lost.
 * @type {(ordering: CrashView['orderings'][number], view: CrashView) => string}
 */
function getOrderingKind({kind, is_content_wrong, first, second}, view) {
  if (is_content_wrong) return 'content';
  return kind === 'order' && !first.server && !second.server && !view.crash.lost?.length ? 'race' : kind;
}
