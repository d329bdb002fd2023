#!/usr/bin/env python3
"""`qcmesh up` runs a mesh with default settings on a terminal, and all nodes are paused for 5 s, as by a laptop's sleep or Ctrl-Z.
Expected, as the manual says: `up` asks the question of `resume`, or names that command. CONTROL=1 restarts `up` instead of the pause.
"""
import json, os, pty, signal, subprocess, threading, time
from harness import *


class Terminal:
    def __init__(self, directory):
        self.output = ""
        self.pid, self.descriptor = pty.fork()
        if self.pid == 0:
            os.execv(QCMESH, [QCMESH, "up", "--directory", directory, "--base-port", str(BASE_PORT)])
        threading.Thread(target=self.read_output, daemon=True).start()

    def read_output(self):
        try:
            while data := os.read(self.descriptor, 4096):
                self.output += data.decode()
        except OSError:
            pass

    def list_children(self):
        return list(map(int, subprocess.check_output(["pgrep", "-P", str(self.pid)]).split()))

    def stop_process(self):
        os.kill(self.pid, signal.SIGTERM)
        os.waitpid(self.pid, 0)


def scenario(work_directory):
    terminal = Terminal(directory := f"{work_directory}/mesh")
    try:
        if not wait_until(lambda: "6 of 6 nodes are ready" in terminal.output, 60):
            raise RuntimeError(f"setup: {terminal.output}")
        if os.environ.get("CONTROL"):
            terminal.stop_process()
            terminal = Terminal(directory)
        else:
            time.sleep(1)
            terminal.output, node_pids = "", terminal.list_children()
            for signal_number, delay_seconds in (signal.SIGSTOP, 5), (signal.SIGCONT, 0):
                for pid in node_pids:
                    os.kill(pid, signal_number)
                time.sleep(delay_seconds)
        def get_status_text():
            return subprocess.run([QCMESH, "status", "--directory", directory], text=True, capture_output=True).stdout
        if not wait_until(lambda: "qcmesh resume" in get_status_text(), 60):
            raise RuntimeError(f"setup: the group does not wait for `resume`: {get_status_text()}")
        if not wait_until(lambda: "resume" in terminal.output or "[y/N]" in terminal.output, 30):
            return f"expected a question or the command within 30 s of the hold; `up` printed {terminal.output!r}"
    finally:
        terminal.stop_process()


run_scenario(scenario)
