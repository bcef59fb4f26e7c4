program read_restart
  use fields
  character(4096) :: image_directory, stdout_path, line
  integer :: step, stored_shape(2), unit, status, saved_count = 0
  real(4), allocatable :: values(:)
  logical :: file_exists
  call get_command_argument(1, image_directory)
  call get_command_argument(2, stdout_path)
  open(newunit=unit, file=trim(stdout_path), action="read")
  do
    read(unit, '(a)', iostat=status) line
    if (status /= 0) exit
    if (line(1:5) == "saved") saved_count = saved_count + 1
  end do
  inquire(file=trim(image_directory) // "/run/restart.bin", exist=file_exists)
  if (.not. file_exists .and. saved_count == 0) stop
  if (.not. file_exists) stop 5
  open(newunit=unit, file=trim(image_directory) // "/run/restart.bin", form="unformatted", action="read")
  allocate(values(ROW_COUNT * COLUMN_COUNT))
  read(unit, iostat=status) step, stored_shape
  if (status == 0) read(unit, iostat=status) values
  if (status /= 0) stop 2
  if (step < saved_count) stop 3
  if (any(values /= compute_field(step))) stop 4
end program
