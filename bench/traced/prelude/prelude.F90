module fields
  use iso_c_binding
  implicit none
  interface
    integer(c_int) function c_open(path, flags) bind(c, name="open")
      import
      character(c_char) :: path(*)
      integer(c_int), value :: flags
    end function
    integer(c_int) function c_fsync(descriptor) bind(c, name="fsync")
      import
      integer(c_int), value :: descriptor
    end function
    integer(c_int) function c_close(descriptor) bind(c, name="close")
      import
      integer(c_int), value :: descriptor
    end function
  end interface
contains
  function compute_field(step) result(values)
    integer, intent(in) :: step
    real(4), allocatable :: values(:)
    integer(8) :: index
    allocate(values(ROW_COUNT * COLUMN_COUNT))
    do index = 1, size(values)
      values(index) = 250 + mod((index + SEED + step) * 48271_8, 1000003_8) / 16384.0
    end do
  end function
  subroutine sync_path(path)
    character(*), intent(in) :: path
    integer(c_int) :: descriptor
    descriptor = c_open(path // c_null_char, 0)
    if (c_fsync(descriptor) /= 0) error stop "fsync failed"
    if (c_close(descriptor) /= 0) error stop "close failed"
  end subroutine
end module

