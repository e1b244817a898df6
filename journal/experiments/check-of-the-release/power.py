"""Power cuts on one machine. Each node's folder is an ext4 image of its own, which is shut down with no flush and mounted again.

It needs root, and a mount namespace of its own (`unshare -m`), with which the mounts end.
"""
import fcntl, os, shutil, struct, subprocess
from lib import wait

SHUTDOWN, NO_LOG_FLUSH, LOOP_MAJOR = 0x8004587D, 2, 7


class Power:
    def __init__(self, cluster, size):
        self.c, self.cuts, self.unsynced_lost = cluster, 0, 0
        for i in cluster.ids:
            cluster.kill(i)
            home = self.home(i)
            os.rename(home + '/node.log', f'{cluster.tmp}/node-{i}.log')
            os.symlink(f'{cluster.tmp}/node-{i}.log', home + '/node.log')
            subprocess.run(['mkfs.ext4', '-q', '-b4096', '-m0', '-Elazy_journal_init=1', '-d', home, home + '.img', size], check=True, stdout=subprocess.DEVNULL)
            shutil.rmtree(home); os.mkdir(home)
            self.mount(i)
            cluster.start(i)

    def home(self, i):
        return f'{self.c.dir}/node-{i}'

    def mount(self, i):
        subprocess.run(['mount', '-o', 'loop,discard,noinit_itable,noauto_da_alloc,commit=30', self.home(i) + '.img', self.home(i)], check=True)

    def cut(self, nodes):
        """Leaves the nodes stopped. A file that is written just before, with no sync, shows that the cut bites."""
        for i in nodes:
            open(f'{self.home(i)}/unsynced-{self.cuts}', 'w').write('x')
        [self.c.signal(i, 9) for i in nodes]
        for i in nodes:
            self.c.kill(i)
            folder = os.open(self.home(i), os.O_RDONLY)
            device = os.fstat(folder).st_dev
            if os.major(device) != LOOP_MAJOR or device == os.stat(self.c.dir).st_dev:
                raise RuntimeError('this is not the image, so it must not be shut down')
            fcntl.ioctl(folder, SHUTDOWN, struct.pack('I', NO_LOG_FLUSH))
            os.close(folder)
        for i in nodes:
            assert wait(lambda: not subprocess.run(['umount', self.home(i)], capture_output=True).returncode, 30)
            self.mount(i); self.c.reboot(i)
        marks = [f'{self.home(i)}/unsynced-{self.cuts}' for i in nodes]
        self.unsynced_lost += sum(not os.path.exists(mark) or not os.path.getsize(mark) for mark in marks)
        self.cuts += len(nodes)
