program model
  use fields
  integer :: step, unit
  do step = 1, STEP_COUNT
    open(newunit=unit, file="restart.tmp", form="unformatted", status="replace")
    write(unit) step, ROW_COUNT, COLUMN_COUNT
    write(unit) compute_field(step)
    flush(unit)
    close(unit)
    if (HAS_BUG == 0) call sync_path("restart.tmp")
    call rename("restart.tmp", "restart.bin")
    call sync_path(".")
    print '(a, i0)', "saved ", step
    flush(6)
  end do
end program
