package meridian.rules;

/** The rules of a space that was made with doors, so that all its maps' traffic passes one. */
public abstract class ProgramWithDoors extends MeridianProgram {}
