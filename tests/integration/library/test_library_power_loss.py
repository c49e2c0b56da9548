"""A client whose cache loses its unsynced writes while the kernel keeps running."""

from harness.power_loss import mount_loop_disk, requires_root


@requires_root
def test_epoch_does_not_decrease_after_the_cache_is_mounted_again(cluster, open_client, tmp_path):
    with mount_loop_disk(tmp_path / "cache", tmp_path / "image") as disk:
        first = open_client(cache_directory=disk.mount_point)
        first.call_method("wait_until_fresh")
        first.expect_clean_exit()
        second = open_client(cache_directory=disk.mount_point)
        second.call_method("wait_until_fresh")
        for index in range(5):
            epoch = cluster.apply_command({"type": "blocklist.add", "client": "a", "instance_id": str(index)})["epoch"]
        second.call_method("wait_for_epoch", epoch=epoch)
        disk.discard_unsynced_writes()
        second.kill_and_wait()
        disk.remount_image()
        for member in cluster.members:
            member.kill()
        third = open_client(cache_directory=disk.mount_point)
        assert third.call_method("get_map")["epoch"] in (0, epoch)
        cluster.start()
        third.call_method("wait_for_epoch", epoch=epoch)
        third.expect_clean_exit()
