"""Offsets CLOCK_REALTIME of one child process, on x86-64. The program, other processes and the machine's clock are unchanged.

Go reads the time through the vDSO, which libfaketime cannot intercept. This module redirects clock_gettime in the child's private copy of
that page. CLOCK_MONOTONIC is unaffected, as with a real step of the clock.
"""
import ctypes, signal, struct, time

STUB_RESERVED_BYTES = 32


def find_vdso_range(process_id):
    with open(f"/proc/{process_id}/maps") as maps:
        return [int(address, 16) for address in next(line for line in maps if "[vdso]" in line).split()[0].split("-")]


ENTRY_OFFSET = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value - find_vdso_range("self")[0]


def set_clock_offset(process, offset_seconds):
    """process is a subprocess.Popen. An offset_seconds of 0 gives it the correct time again."""
    start, end = find_vdso_range(process.pid)
    entry_address, stub_address = start + ENTRY_OFFSET, end - STUB_RESERVED_BYTES
    # mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz done; mov rdx, offset_seconds; add [rsi], rdx; done: ret
    stub = bytes.fromhex("b8e4000000 0f05 85ff 750d 48ba") + struct.pack("<q", offset_seconds) + bytes.fromhex("480116 c3")
    process.send_signal(signal.SIGSTOP)
    try:
        time.sleep(0.02)
        with open(f"/proc/{process.pid}/mem", "r+b", buffering=0) as memory:
            memory.seek(stub_address)
            memory.write(stub)
            memory.seek(entry_address)
            memory.write(b"\xe9" + struct.pack("<i", stub_address - entry_address - 5))
    finally:
        process.send_signal(signal.SIGCONT)
