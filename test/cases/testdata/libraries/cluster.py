"""Starts unchanged crashcut nodes on the loopback interface, and calls them through the command line or HTTPS."""
import http.client, json, os, random, signal, socket, ssl, struct, subprocess, sys, threading, time, traceback

WORK_DIRECTORY = os.environ["WORK_DIRECTORY"]
FIRST_PORT = int(os.environ.get("FIRST_PORT", 30000))
LAST_PORT = FIRST_PORT + 31
started_processes, used_ports = [], set()


def get_path(name):
    return os.path.join(WORK_DIRECTORY, name)


def write_file(name, content, mode=0o644):
    with open(get_path(name), "w") as file:
        file.write(content)
    os.chmod(get_path(name), mode)
    return get_path(name)


def allocate_address():
    while True:
        port = random.randint(FIRST_PORT, LAST_PORT)
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        if port not in used_ports:
            used_ports.add(port)
            return f"127.0.0.1:{port}"


def wait_until(predicate, timeout):
    deadline = time.time() + timeout
    while not (result := predicate()) and time.time() < deadline:
        time.sleep(0.1)
    return result


def run_crashcut(*arguments, timeout=60):
    return subprocess.run(["crashcut", *arguments], capture_output=True, text=True, errors="replace", timeout=timeout, cwd=WORK_DIRECTORY)


def require_success(result):
    assert result.returncode == 0, f"{result.args} exited with {result.returncode}: {result.stderr[-400:]}"
    return result


class Node:
    def __init__(self, name, address, command):
        self.address, self.command, self.log_path = address, command, get_path(name + ".log")
        self.start_process()

    def start_process(self):
        with open(self.log_path, "ab") as log_file:
            self.process = subprocess.Popen(self.command, stdout=log_file, stderr=log_file)
        started_processes.append(self.process)

    def is_running(self):
        return self.process.poll() is None

    def stop_process(self):
        self.process.kill()
        self.process.wait()

    def read_log(self):
        with open(self.log_path, errors="replace") as log_file:
            return log_file.read()

    def get_peak_mebibytes(self):
        with open(f"/proc/{self.process.pid}/status") as status:
            return next(int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM"))


class Cluster:
    def __init__(self, coordinator_count=1, command_prefix=(), coordinator_flags=()):
        addresses = [allocate_address() for _ in range(coordinator_count)]
        require_success(run_crashcut("cluster", "init", "--coordinators", ",".join(addresses), "--output-directory", "credentials"))
        self.coordinators = [Node(f"coordinator{index}", address, [
            *command_prefix, "crashcut", "coordinator", "--credentials", get_path("credentials/coordinator.json"),
            "--data-directory", get_path(f"coordinator{index}"), "--address", address,
            "--founding-token", get_path("credentials/founding-token" if index == 0 else "no-token"), *coordinator_flags,
        ]) for index, address in enumerate(addresses)]
        self.workers = []
        self.issue_credential("ada")
        require_success(self.run_command("ada", "nodes"))

    def issue_credential(self, name, role="developer"):
        require_success(run_crashcut("cluster", "issue", name, "--role", role, "--authority", "credentials/authority.json",
                                     "--output", f"credentials/{name}.json"))

    def start_worker(self, *flags, command_prefix=()):
        name, address = f"worker{len(self.workers)}", allocate_address()
        os.mkdir(get_path(name + "-scratch"))
        self.workers.append(Node(name, address, [
            *command_prefix, "crashcut", "worker", "--credentials", get_path("credentials/worker.json"), "--name", name, "--slots", "1",
            "--data-directory", get_path(name), "--address", address, "--scratch-directory", get_path(name + "-scratch"), *flags]))
        assert wait_until(lambda: name in self.run_command("ada", "nodes").stdout, 20), f"{name} did not register"
        return self.workers[-1]

    def run_command(self, credential_name, *arguments, timeout=60):
        return run_crashcut(*arguments, "--config", f"credentials/{credential_name}.json", timeout=timeout)

    def send_request(self, node, credential_name, method_name, body):
        """Posts the CBOR bytes in body to /v2/METHOD_NAME, and returns the HTTP status and the response."""
        return self.send_http_request(node, credential_name, "POST", "/v2/" + method_name, body)[:2]

    def send_http_request(self, node, credential_name, http_method, path, body, timeout=60):
        """Returns the HTTP status, the decoded response and its headers. Without a response, the status is None."""
        with open(get_path(f"credentials/{credential_name}.json")) as file:
            credential = json.load(file)
        context = ssl.create_default_context(cadata=credential["authority"])
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        context.load_cert_chain(write_file(f"{credential_name}-{threading.get_ident()}.pem", credential["certificate"] + credential["key"], 0o600))
        connection = http.client.HTTPSConnection(node.address, context=context, timeout=timeout)
        try:
            connection.request(http_method, path, body, {"Content-Type": "application/cbor"})
            response = connection.getresponse()
            data = response.read()
            is_cbor = response.getheader("Content-Type") == "application/cbor"
            return response.status, decode_cbor(data)[0] if is_cbor else data, response.headers
        except (OSError, http.client.HTTPException) as error:
            return None, repr(error), {}
        finally:
            connection.close()


def encode_head(major_type, argument):
    return bytes([major_type << 5 | argument]) if argument < 24 else bytes([major_type << 5 | 27]) + struct.pack(">Q", argument)


def encode_cbor(value):
    if isinstance(value, bool):
        return b"\xf5" if value else b"\xf4"
    if isinstance(value, int):
        return encode_head(0, value)
    if isinstance(value, bytes):
        return encode_head(2, len(value)) + value
    if isinstance(value, str):
        return encode_head(3, len(value.encode())) + value.encode()
    if isinstance(value, list):
        return encode_head(4, len(value)) + b"".join(map(encode_cbor, value))
    return encode_head(5, len(value)) + b"".join(encode_cbor(key) + encode_cbor(item) for key, item in value.items())


def decode_cbor(data, offset=0):
    """Returns the item at offset and the offset of the next one. A float is returned as its bit pattern."""
    major_type, argument, offset = data[offset] >> 5, data[offset] & 31, offset + 1
    if argument >= 24:
        length = 1 << argument - 24
        argument, offset = int.from_bytes(data[offset:offset + length], "big"), offset + length
    if major_type in (2, 3):
        content = data[offset:offset + argument]
        return content if major_type == 2 else content.decode(errors="replace"), offset + argument
    if major_type in (4, 5):
        items = []
        for _ in range(argument * (major_type - 3)):
            item, offset = decode_cbor(data, offset)
            items.append(item)
        return items if major_type == 4 else dict(zip(items[::2], items[1::2])), offset
    if major_type == 7:
        return {20: False, 21: True, 22: None}.get(argument, argument), offset
    return argument if major_type == 0 else -1 - argument, offset


def run_scenario(scenario):
    """Exits with 1 or 0 for the result (is_bug_present, summary) of scenario, and with 2 if it raises an exception."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("timeout"))
    try:
        is_bug_present, summary = scenario()
        exit_status, summary = (1, "BUG: " + summary) if is_bug_present else (0, "CORRECT: " + summary)
    except BaseException as error:
        traceback.print_exc()
        exit_status, summary = 2, f"SET-UP FAILED: {error!r:.300}"
    for process in started_processes:
        process.kill()
        process.wait()
    print(summary, flush=True)
    sys.exit(exit_status)
