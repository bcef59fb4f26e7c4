// A timeline on a canvas: one lane per process, with logical time running to the right.

const COLORS = {
  text: '#1c2330', muted: '#5d6778', stripe: '#f5f7fa', afterCut: '#d5d9e073', call: '#cfe0f1', sideCall: '#e2d2fe',
  message: '#5d677830', persisted: '#1769aa', lost: '#d1242f', pending: '#9aa3b2', ordering: '#8a3ffc',
};
const LABEL_WIDTH = 104;
const OVERVIEW_HEIGHT = 26;
const MINIMUM_SPAN = 12;
// Beyond these numbers, only the involved ranks, and only the messages of the involved calls, are drawn.
const MAXIMUM_DEFAULT_RANKS = 8;
const MAXIMUM_MESSAGES = 600;
const INVISIBLE_OPERATIONS = new Set(['send', 'receive', 'call']);

class Timeline {
  /** @param {Crash} crash */
  constructor(crash) {
    this.crash = crash;
    this.trace = crash.trace;
    this.canvas = createElement('canvas', {tabIndex: 0, role: 'img', ariaLabel: 'Timeline. Arrow keys pan; + and - zoom.'});
    this.tooltip = createElement('div', {className: 'tooltip', hidden: true});
    const rankCount = this.trace.lanes.length - this.trace.serverCount;
    /** @type {(text: string, onclick: () => void) => Child} */
    const createButton = (text, onclick) => createElement('button', {type: 'button', onclick}, text);
    /** @type {HTMLInputElement} */
    const checkbox = createElement('input', {type: 'checkbox', onchange: () => this.selectLanes(checkbox.checked)});
    this.element = createElement('div', {},
      createElement('div', {className: 'toolbar'},
        createButton('Missing ordering', () => this.setRange(...crash.getFocus())),
        createButton('Whole trace', () => this.setRange(0, this.trace.duration)),
        createButton('Zoom in', () => this.zoom(0.5)),
        createButton('Zoom out', () => this.zoom(2)),
        rankCount > MAXIMUM_DEFAULT_RANKS && createElement('label', {}, checkbox, ` Show all ${rankCount} ranks`),
        createElement('span', {className: 'muted'}, 'Drag to pan, Ctrl + wheel to zoom, point at an operation for details.')),
      createElement('div', {className: 'timeline'}, this.canvas, this.tooltip),
      createElement('div', {className: 'legend'}, [
        ['persisted', '● persisted'], ['lost', '✕ lost'], ['lost', '◐ torn'], ['', '○ not executed'], ['', '■ sync'], ['', '◆ mark'],
        ['', '╱ message'], ['', '┃ cut; the shaded part never ran'], ['ordering', '⇢ missing ordering'],
      ].map(([className, text]) => createElement('span', {className}, text))));
    [this.start, this.end] = crash.getFocus();
    this.selectLanes(rankCount <= MAXIMUM_DEFAULT_RANKS);
    this.addListeners();
    new ResizeObserver(() => this.requestDraw()).observe(this.canvas);
  }

  // selectLanes puts the ranks above the servers.
  /** @param {boolean} showsAllRanks */
  selectLanes(showsAllRanks) {
    const {lanes, serverCount} = this.trace;
    const involved = this.crash.getInvolvedLanes();
    const all = [...lanes.keys()];
    this.lanes = [...all.slice(serverCount).filter(lane => showsAllRanks || involved.has(lane)), ...all.slice(0, serverCount)];
    this.laneHeight = this.lanes.length > 32 ? 15 : 26;
    this.laneCenters = new Map(this.lanes.map((lane, row) => [lane, OVERVIEW_HEIGHT + (row + 0.5) * this.laneHeight]));
    this.height = OVERVIEW_HEIGHT + this.lanes.length * this.laneHeight;
    this.canvas.style.height = this.height + 'px';
    this.requestDraw();
  }

  addListeners() {
    const canvas = this.canvas;
    /** @type {(x: number) => void} */
    const centerOverview = x => this.pan((x - LABEL_WIDTH) / this.getPlotWidth() * this.trace.duration - (this.start + this.end) / 2);
    /** @type {{x: number, isOverview: boolean} | null} */
    let drag = null;
    canvas.onpointerdown = pointer => {
      canvas.setPointerCapture(pointer.pointerId);
      drag = {x: pointer.offsetX, isOverview: pointer.offsetY < OVERVIEW_HEIGHT};
      if (drag.isOverview) centerOverview(pointer.offsetX);
    };
    canvas.onpointerup = canvas.onpointercancel = () => { drag = null; };
    canvas.onpointerleave = () => { this.tooltip.hidden = true; };
    canvas.onpointermove = pointer => {
      if (!drag) return this.showTooltip(pointer.offsetX, pointer.offsetY);
      if (drag.isOverview) return centerOverview(pointer.offsetX);
      this.pan((drag.x - pointer.offsetX) / this.getScale());
      drag.x = pointer.offsetX;
    };
    canvas.addEventListener('wheel', wheel => {
      if (!wheel.ctrlKey && !wheel.metaKey) return;
      wheel.preventDefault();
      this.zoom(wheel.deltaY > 0 ? 1.25 : 0.8, (wheel.offsetX - LABEL_WIDTH) / this.getPlotWidth());
    }, {passive: false});
    canvas.onkeydown = key => {
      const step = (this.end - this.start) / 5;
      const action = {
        ArrowLeft: () => this.pan(-step), ArrowRight: () => this.pan(step), '+': () => this.zoom(0.5), '-': () => this.zoom(2),
      }[key.key];
      if (!action || key.ctrlKey || key.metaKey || key.altKey) return;
      key.preventDefault();
      action();
    };
  }

  getPlotWidth() { return this.canvas.clientWidth - LABEL_WIDTH; }

  getScale() { return this.getPlotWidth() / (this.end - this.start); }

  /** @param {number} start @param {number} end */
  setRange(start, end) {
    const span = Math.min(Math.max(end - start, MINIMUM_SPAN), this.trace.duration);
    this.start = Math.min(Math.max(start, 0), this.trace.duration - span);
    this.end = this.start + span;
    this.tooltip.hidden = true;
    this.requestDraw();
  }

  /** @param {number} distance */
  pan(distance) { this.setRange(this.start + distance, this.end + distance); }

  // zoom keeps the time at the fraction anchor of the width where it is.
  /** @param {number} factor @param {number} anchor */
  zoom(factor, anchor = 0.5) {
    const span = this.end - this.start, newSpan = Math.max(span * factor, MINIMUM_SPAN);
    const start = this.start + (span - newSpan) * anchor;
    this.setRange(start, start + newSpan);
  }

  requestDraw() {
    this.frame ??= requestAnimationFrame(() => {
      this.frame = null;
      if (this.canvas.clientWidth > LABEL_WIDTH) this.draw();
    });
  }

  draw() {
    const ratio = window.devicePixelRatio, scale = this.getScale();
    this.width = this.canvas.clientWidth;
    this.canvas.width = this.width * ratio;
    this.canvas.height = this.height * ratio;
    /** @type {(time: number) => number} */
    this.getX = time => LABEL_WIDTH + (time - this.start) * scale;
    const context = this.context = this.canvas.getContext('2d');
    context.scale(ratio, ratio);
    context.textBaseline = 'middle';
    this.drawLanes();
    this.drawOverview();
    context.beginPath();
    context.rect(LABEL_WIDTH, OVERVIEW_HEIGHT, this.width, this.height);
    context.clip();
    this.drawMessages();
    this.drawCalls();
    this.drawCut();
    this.drawEvents(Math.min(Math.max(scale * 0.42, 1.5), this.laneHeight / 5));
    this.crash.orderings.forEach((ordering, index) => this.drawOrdering(ordering, index === 0));
  }

  /** @param {string} color @param {number} x @param {number} y @param {number} width @param {number} height */
  fillRectangle(color, x, y, width, height) {
    this.context.fillStyle = color;
    this.context.fillRect(x, y, width, height);
  }

  /** @param {string} color @param {number} width @param {Point[]} points */
  strokePath(color, width, points) {
    const context = this.context;
    context.beginPath();
    for (const [x, y] of points) context.lineTo(x, y);
    Object.assign(context, {strokeStyle: color, lineWidth: width});
    context.stroke();
  }

  drawLanes() {
    const involved = this.crash.getInvolvedLanes();
    const lossLanes = new Set(this.crash.listLostEvents().map(event => event.lane));
    this.lanes.forEach((lane, row) => {
      const y = this.laneCenters.get(lane), top = y - this.laneHeight / 2;
      if (row % 2 === 0) this.fillRectangle(COLORS.stripe, 0, top, this.width, this.laneHeight);
      if (lane === 0) this.fillRectangle(COLORS.pending, 0, top, this.width, 1);
      this.context.font = `${involved.has(lane) ? 'bold ' : ''}12px system-ui, sans-serif`;
      this.context.fillStyle = lossLanes.has(lane) ? COLORS.lost : COLORS.text;
      this.context.fillText(this.trace.lanes[lane], 8, y, LABEL_WIDTH - 14);
    });
  }

  drawOverview() {
    /** @type {(time: number) => number} */
    const getX = time => LABEL_WIDTH + time / this.trace.duration * this.getPlotWidth();
    Object.assign(this.context, {font: '11px system-ui, sans-serif', fillStyle: COLORS.muted});
    this.context.fillText('whole trace', 8, 13);
    this.fillRectangle('#e6eaf0', LABEL_WIDTH, 8, this.width, 10);
    this.fillRectangle('#9fb8d3', getX(this.start), 5, Math.max(getX(this.end) - getX(this.start), 6), 16);
    for (const event of this.crash.listLostEvents()) this.fillRectangle(COLORS.lost, getX(event.time), 8, 2, 10);
    for (const event of this.crash.sides) this.fillRectangle(COLORS.ordering, getX(event.time), 8, 2, 10);
  }

  drawMessages() {
    const {events} = this.trace;
    const visible = events.filter(event => event.send !== NONE && event.time >= this.start && events[event.send].time <= this.end &&
      this.laneCenters.has(event.lane) && this.laneCenters.has(events[event.send].lane));
    for (const receive of visible) {
      const isInvolved = this.crash.sideCalls.has(receive.call);
      if (!isInvolved && visible.length > MAXIMUM_MESSAGES) continue;
      this.strokePath(isInvolved ? '#8a3ffc55' : COLORS.message, 1, [this.getPoint(events[receive.send]), this.getPoint(receive)]);
    }
  }

  /** @param {TraceEvent} event @returns {Point} */
  getPoint(event) { return [this.getX(event.time), this.laneCenters.get(event.lane)]; }

  drawCalls() {
    const {events, callsByLane} = this.trace, context = this.context;
    context.font = '11px system-ui, sans-serif';
    for (const lane of this.lanes) {
      const y = this.laneCenters.get(lane), height = this.laneHeight - (this.laneHeight > 20 ? 10 : 3);
      for (const call of callsByLane[lane]) {
        if (events[call.end].time < this.start || events[call.begin].time > this.end || call.name === 'mark') continue;
        const left = Math.max(this.getX(events[call.begin].time), LABEL_WIDTH);
        const width = Math.max(Math.min(this.getX(events[call.end].time), this.width) - left - 1, 1);
        if (!call.isLeaf) {
          this.fillRectangle(COLORS.muted, left, y + height / 2 + 1, width, 1);
          continue;
        }
        const color = this.crash.sideCalls.has(call.index) ? COLORS.sideCall : call.name === 'barrier' ? '#e6eaf0' : COLORS.call;
        this.fillRectangle(color, left, y - height / 2, width, height);
        const label = width > 24 && [`${call.name} ${call.text}`, call.name].find(text => context.measureText(text).width < width - 6);
        context.fillStyle = COLORS.text;
        if (label) context.fillText(label, left + 3, y + 1);
      }
    }
  }

  // drawCut puts each lane's frontier as close to the last executed event of all lanes as its own
  // events permit, which keeps the line straight where a process is idle.
  drawCut() {
    const {eventsByLane} = this.trace, {cut} = this.crash;
    /** @type {(lane: number) => number} */
    const getLastTime = lane => eventsByLane[lane][cut[lane] - 1]?.time ?? 0;
    const crashTime = Math.max(...eventsByLane.map((_, lane) => getLastTime(lane))) + 0.5;
    /** @type {Point[]} */
    const points = this.lanes.flatMap(lane => {
      const time = Math.min(crashTime, (eventsByLane[lane][cut[lane]]?.time ?? Infinity) - 0.5);
      const x = Math.min(Math.max(this.getX(time), LABEL_WIDTH - 4), this.width + 4);
      const top = this.laneCenters.get(lane) - this.laneHeight / 2;
      this.fillRectangle(COLORS.afterCut, x, top, this.width, this.laneHeight);
      return [[x, top], [x, top + this.laneHeight]];
    });
    this.strokePath(COLORS.text, 1.5, points);
  }

  /** @param {number} radius */
  drawEvents(radius) {
    const visible = this.lanes.flatMap(lane => this.trace.eventsByLane[lane].filter(event =>
      event.time >= this.start && event.time <= this.end && !INVISIBLE_OPERATIONS.has(event.operation)));
    // Lost operations come last and at full size, so that no zoom level hides them.
    for (const event of visible) if (!this.crash.lostCounts.has(event.index)) this.drawEvent(event, radius);
    for (const event of visible) if (this.crash.lostCounts.has(event.index)) this.drawEvent(event, this.laneHeight / 5);
  }

  /** @param {TraceEvent} event @param {number} radius */
  drawEvent(event, radius) {
    const context = this.context, state = this.crash.getState(event), [x, y] = this.getPoint(event);
    if (state === 'lost') {
      this.strokePath(COLORS.lost, 2.5,
        [[x - radius, y - radius], [x + radius, y + radius], [x, y], [x + radius, y - radius], [x - radius, y + radius]]);
      return;
    }
    context.beginPath();
    if (event.operation === 'mark') {
      for (const [right, down] of [[0, -1.3], [1.3, 0], [0, 1.3], [-1.3, 0]]) context.lineTo(x + right * radius, y + down * radius);
      context.closePath();
    } else if (event.operation.includes('sync')) {
      context.rect(x - radius * 0.8, y - radius * 0.8, radius * 1.6, radius * 1.6);
    } else {
      context.arc(x, y, radius, 0, 2 * Math.PI);
    }
    const color = {pending: COLORS.pending, executed: COLORS.text, persisted: COLORS.persisted, torn: COLORS.lost}[state];
    Object.assign(context, {strokeStyle: color, fillStyle: color, lineWidth: 1});
    if (state === 'pending' || state === 'torn') context.stroke();
    if (state === 'torn') {
      context.beginPath();
      context.arc(x, y, radius, Math.PI / 2, 1.5 * Math.PI);
    }
    if (state !== 'pending') context.fill();
  }

  /** @param {Ordering} ordering @param {boolean} hasLabel */
  drawOrdering(ordering, hasLabel) {
    const context = this.context, ringRadius = 10;
    const points = [ordering.first, ordering.second].filter(Boolean).map(event => this.getPoint(event));
    Object.assign(context, {strokeStyle: COLORS.ordering, lineWidth: 2});
    for (const [x, y] of points) {
      context.beginPath();
      context.arc(x, y, ringRadius, 0, 2 * Math.PI);
      context.stroke();
    }
    if (points.length === 0) return;
    const [startX, startY] = points[0], [endX, endY] = points.at(-1);
    if (Math.hypot(endX - startX, endY - startY) > 3 * ringRadius) {
      const angle = Math.atan2(endY - startY, endX - startX);
      /** @type {(point: Point, distance: number, turn?: number) => Point} */
      const move = ([x, y], distance, turn = 0) => [x + distance * Math.cos(angle + turn), y + distance * Math.sin(angle + turn)];
      const tip = move(points[1], -ringRadius);
      context.setLineDash([7, 4]);
      this.strokePath(COLORS.ordering, 2, [move(points[0], ringRadius), tip]);
      context.setLineDash([]);
      this.strokePath(COLORS.ordering, 2, [move(tip, -10, 0.45), tip, move(tip, -10, -0.45)]);
    }
    // On a short arrow, a label at the middle would cover a ring.
    const isShort = Math.abs(endX - startX) < 450;
    if (hasLabel) this.drawOrderingLabel(ordering.kind, isShort ? Math.max(startX, endX) : (startX + endX) / 2, (startY + endY) / 2);
  }

  /** @param {string} kind @param {number} x @param {number} y */
  drawOrderingLabel(kind, x, y) {
    const text = {
      order: 'must persist before', durability: 'must persist before this returns', atomicity: 'both or neither',
      content: 'leaves content that the check rejects', race: 'must return before',
    }[kind] ?? kind;
    if (x < LABEL_WIDTH || x > this.width) return;
    this.context.font = 'bold 12px system-ui, sans-serif';
    const width = this.context.measureText(text).width + 10;
    const left = Math.min(x + 14, this.width - width), top = y - 32 < OVERVIEW_HEIGHT ? y + 14 : y - 32;
    this.fillRectangle(COLORS.ordering, left, top, width, 18);
    this.context.fillStyle = '#fff';
    this.context.fillText(text, left + 5, top + 10);
  }

  /** @param {number} x @param {number} y */
  showTooltip(x, y) {
    const lane = this.lanes[Math.floor((y - OVERVIEW_HEIGHT) / this.laneHeight)];
    const text = lane === undefined || x < LABEL_WIDTH ? '' : this.describePosition(lane, this.start + (x - LABEL_WIDTH) / this.getScale());
    Object.assign(this.tooltip, {hidden: !text, textContent: text});
    const isOnRight = x > this.width / 2;
    Object.assign(this.tooltip.style, {top: y + 16 + 'px', left: isOnRight ? '' : x + 'px', right: isOnRight ? this.width - x + 'px' : ''});
  }

  /** @param {number} lane @param {number} time */
  describePosition(lane, time) {
    const trace = this.trace;
    let nearest = null, distance = 8 / this.getScale();
    for (const event of trace.eventsByLane[lane]) {
      const eventDistance = Math.abs(event.time - time);
      if (!INVISIBLE_OPERATIONS.has(event.operation) && eventDistance < distance) [nearest, distance] = [event, eventDistance];
    }
    if (nearest) {
      const description = trace.describeCall({name: nearest.operation, text: nearest.text, source: nearest.source});
      const cause = nearest.call === NONE ? '' : '\nfor ' + trace.describeCall(trace.calls[nearest.call]);
      return `${trace.lanes[lane]}: ${description}\n${this.crash.describeState(nearest)}${cause}`;
    }
    const call = trace.callsByLane[lane].findLast(call => trace.events[call.begin].time <= time && time <= trace.events[call.end].time);
    if (!call) return '';
    const [hasBegun, hasEnded] = [call.begin, call.end].map(index => this.crash.isExecuted(trace.events[index]));
    const state = hasEnded ? 'returned' : hasBegun ? 'in progress at the crash' : 'not started';
    return `${trace.lanes[lane]}: ${trace.describeCall(call)}\n${state}`;
  }
}
